//! Reads from Kubernetes' API server, as a pod's service account.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use serde::Deserialize;
use serde::de::DeserializeOwned;

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
#[group(skip)]
pub(super) struct Args {
    /// The API server
    #[arg(long, global = true, value_name = "URL", default_value = "https://kubernetes.default.svc")]
    server: reqwest::Url,
    /// A directory with the server's ca.crt and a token
    #[arg(
        long,
        global = true,
        value_name = "DIR",
        default_value = "/var/run/secrets/kubernetes.io/serviceaccount"
    )]
    account: PathBuf,
}

pub(super) struct Api {
    args: Args,
    http: reqwest::Client,
}

#[derive(Deserialize)]
struct List<T> {
    items: Vec<T>,
}

impl Api {
    pub(super) fn new(args: Args) -> anyhow::Result<Self> {
        #[allow(deprecated, reason = "ring is the only provider in the binary")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let roots = reqwest::Certificate::from_pem_bundle(args.read("ca.crt")?.as_bytes())?;
        let http = reqwest::Client::builder().no_proxy().tls_certs_only(roots).timeout(TIMEOUT).build()?;
        Ok(Self { args, http })
    }

    pub(super) async fn list<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
    ) -> anyhow::Result<Vec<T>> {
        let mut url = self.args.server.join(path)?;
        url.query_pairs_mut().extend_pairs(query);
        // The kubelet replaces the token before it expires.
        let response = self.http.get(url).bearer_auth(self.args.read("token")?.trim()).send().await?;
        Ok(serde_json::from_slice::<List<T>>(&response.error_for_status()?.bytes().await?)?.items)
    }
}

impl Args {
    fn read(&self, name: &str) -> anyhow::Result<String> {
        let path = self.account.join(name);
        std::fs::read_to_string(&path)
            .with_context(|| format!("cannot read {}; outside a pod, give --account", path.display()))
    }
}
