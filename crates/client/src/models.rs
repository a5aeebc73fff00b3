//! The catalog of saved models.

use std::collections::BTreeMap;

use tensorkeel_core::Result;
use tensorkeel_core::engine::{ModelsRequest, Request, Response};
use tensorkeel_core::weights::{Located, Model, ModelName, Reference, Upload, VersionName};

use crate::Client;
use crate::connection::{Effect, answered};

impl Client {
    /// Every model that has or had a version, with its versions, open uploads and aliases.
    pub async fn models(&self) -> Result<BTreeMap<ModelName, Model>> {
        let response = self.call(Request::Models(ModelsRequest::List), Effect::Reads).await?;
        answered!(response, Response::Models(models) => models)
    }

    /// The versions that were saved, and that have a shard which no member has any more.
    pub async fn lost_versions(&self) -> Result<Vec<Upload>> {
        let response = self.call(Request::Models(ModelsRequest::Lost), Effect::Reads).await?;
        answered!(response, Response::Lost(uploads) => uploads)
    }

    /// A saved version by its name or an alias, and the nodes whose disks hold it. For operators.
    pub async fn locate(&self, model: &str, version: &str) -> Result<Located> {
        let request = ModelsRequest::Locate { model: model.parse()?, version: version.parse()? };
        answered!(self.call(Request::Models(request), Effect::Reads).await?, Response::Located(it) => *it)
    }

    /// Points `alias` at a saved version in one step, or removes it if `version` is `None`.
    ///
    /// `version` may be a [`Reference`].
    pub async fn alias(&self, model: &str, alias: &str, version: Option<&str>) -> Result<()> {
        let (model, alias): (ModelName, VersionName) = (model.parse()?, alias.parse()?);
        let target: Option<Reference> = version.map(str::parse).transpose()?;
        self.edit(|generation| ModelsRequest::Alias {
            model: model.clone(),
            alias: alias.clone(),
            target: target.clone(),
            generation,
        })
        .await
    }

    /// Deletes a version that no alias names, or an open upload. Engines that have it loaded keep it.
    ///
    /// Its name can be published again only with the same contents.
    pub async fn delete_version(&self, model: &str, version: &str) -> Result<()> {
        let (model, version): (ModelName, VersionName) = (model.parse()?, version.parse()?);
        self.edit(|generation| ModelsRequest::Delete {
            model: model.clone(),
            version: version.clone(),
            generation,
        })
        .await
    }

    async fn edit(&self, request: impl Fn(Option<u64>) -> ModelsRequest) -> Result<()> {
        let (deadline, mut generation) = (self.deadline(), None);
        let connection = self.connection(deadline).await?;
        loop {
            match connection.call(Request::Models(request(generation)), Effect::Writes, deadline).await? {
                Response::Generation(standing) => generation = Some(standing),
                response => return answered!(response, Response::Done => ()),
            }
        }
    }
}
