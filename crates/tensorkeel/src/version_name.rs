//! A model's version on the command line, where `org/m 1` and `org/m@1` mean the same.

use anyhow::{Context, bail};
use tensorkeel_core::weights::ModelName;

/// The model, and its version if that was given in either form.
pub(crate) fn split(model: &str, version: Option<&str>) -> anyhow::Result<(String, Option<String>)> {
    let (model, version) = match (model.split_once('@'), version) {
        (Some(_), Some(version)) => bail!("{model} names a version already, so leave out {version}"),
        (Some((model, version)), None) => (model, Some(version)),
        (None, version) => (model, version),
    };
    Ok((ModelName::new(model)?.to_string(), version.map(String::from)))
}

/// The same, for a command that needs the version.
pub(crate) fn require(model: &str, version: Option<&str>) -> anyhow::Result<(String, String)> {
    let (model, version) = split(model, version)?;
    let version = version.with_context(|| format!("give a version, such as {model}@1"))?;
    Ok((model, version))
}
