//! `tensorkeel publish`: saves a folder or a bucket's prefix as a version of a model.

use std::fmt;
use std::time::Instant;

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use tensorkeel_client::{Progress, PublishOptions, Published, Source};
use tensorkeel_core::weights::VersionName;

use crate::output::{Output, counted};
use crate::target::NodeTarget;
use crate::version_name;

const BAR: &str = "{msg:10} {wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}";

#[derive(Debug, clap::Args)]
#[command(allow_missing_positional = true)]
pub(crate) struct Args {
    /// The model's name, such as smol or org/smol-135M, perhaps with the version: org/smol@2
    model: String,
    /// The version's name, which will always mean these contents
    version: Option<String>,
    /// A folder, a file, or s3://BUCKET/PREFIX with the usual AWS_ variables
    source: String,
    /// Save only what differs from this version or alias
    #[arg(long, value_name = "VERSION")]
    base: Option<String>,
    /// Once it is saved, point this alias at it
    #[arg(long, value_name = "NAME")]
    alias: Option<VersionName>,
    #[command(flatten)]
    node: NodeTarget,
}

#[derive(Serialize)]
struct Report {
    model: String,
    version: String,
    digest: String,
    reference: String,
    shards: u32,
    bytes: u64,
    sent_bytes: u64,
    seconds: f64,
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let (model, version) = version_name::require(&args.model, args.version.as_deref())?;
    let (client, start) = (args.node.connect().await?, Instant::now());
    // It draws on standard error, and only if that is a terminal.
    let bar = ProgressBar::no_length().with_style(ProgressStyle::with_template(BAR)?);
    let mut shown = None;
    let show = |Progress { stage, done_bytes, total_bytes }| {
        if shown.replace(stage) != Some(stage) {
            bar.reset();
            bar.set_length(total_bytes);
            bar.set_message(stage.as_str());
        }
        bar.set_position(done_bytes);
    };
    let options = PublishOptions { writer: None, base: args.base };
    let outcome = client.publish_as(options, &model, &version, Source::parse(&args.source), show).await;
    bar.finish_and_clear();
    let Published { upload, sent_bytes } = outcome?;
    if let Some(alias) = &args.alias {
        client.alias(&model, alias.as_str(), Some(&upload.reference().to_string())).await?;
    }
    output.print(&Report {
        model,
        version,
        digest: upload.manifest.hash.to_string(),
        reference: upload.reference().to_string(),
        shards: upload.shards,
        bytes: upload.bytes,
        sent_bytes,
        seconds: start.elapsed().as_secs_f64(),
    });
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { model, version, reference, shards, seconds, .. } = self;
        let shards = counted(*shards, "shard");
        let [bytes, sent] = [self.bytes, self.sent_bytes].map(ByteSize);
        writeln!(
            f,
            "saved {model}@{version} on two hosts: {shards}, {bytes}, {sent} sent, in {seconds:.1} s"
        )?;
        write!(f, "load exactly these contents as {model}@{reference}")
    }
}
