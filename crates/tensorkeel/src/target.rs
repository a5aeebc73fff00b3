//! The flags by which commands find what they talk to. Flatten one into a command's `Args`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::bail;
use futures::{StreamExt, stream};
use tensorkeel_catalog::Catalog;
use tensorkeel_client::{Cache, Client};
use tensorkeel_core::Member;
use tensorkeel_core::engine::{SOCKET_VARIABLE, default_socket};
use tensorkeel_node::Settings;
use tensorkeel_trust::Credentials;

use crate::up_settings;

/// How many nodes a command asks at once.
pub(crate) const CONCURRENT_PROBES: usize = 128;

/// A node on this machine.
#[derive(Debug, clap::Args)]
pub(crate) struct NodeTarget {
    /// The node's socket [default: that of this machine's node, or of `tensorkeel up`]
    #[arg(long, global = true, env = SOCKET_VARIABLE, value_name = "PATH")]
    socket: Option<PathBuf>,
    /// How long to wait for each answer [default: 30s]
    #[arg(long, global = true, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

impl NodeTarget {
    pub(crate) async fn connect(&self) -> anyhow::Result<Client> {
        let socket = self.socket.clone().unwrap_or_else(default_socket);
        let timeout = self.timeout.unwrap_or(tensorkeel_client::DEFAULT_TIMEOUT);
        let hint = match socket.try_exists() {
            Ok(false) => "start a node with `tensorkeel up` or `tensorkeel node`, or give --socket",
            _ => "see the node's log, or run `tensorkeel doctor`",
        };
        let client = Client::connect_lightly(socket, timeout).await;
        Ok(client.map_err(|error| anyhow::anyhow!("{error}: {hint}"))?.with_timeout(timeout))
    }
}

/// Some of the cluster's members.
#[derive(Debug, clap::Args)]
pub(crate) struct HostsTarget {
    /// Nodes, or host labels for all the nodes that have them
    #[arg(value_name = "HOST")]
    hosts: Vec<String>,
    /// All the nodes in this rack. May be repeated
    #[arg(long = "rack", value_name = "RACK")]
    racks: Vec<String>,
}

impl HostsTarget {
    /// The members that are named, or all if none is. It fails if any name matches nobody.
    pub(crate) async fn members(&self, client: &Client) -> anyhow::Result<Vec<Member>> {
        let mut members = client.map().await?.members;
        let is_called = |it: &Member, name: &str| it.name.as_str() == name || it.host.as_str() == name;
        let is_in = |it: &Member, rack: &str| it.rack.as_ref().is_some_and(|it| it.as_str() == rack);
        if let Some(name) = self.hosts.iter().find(|name| !members.iter().any(|it| is_called(it, name))) {
            bail!("no node or host is called {name}; see `tensorkeel status`");
        }
        if let Some(rack) = self.racks.iter().find(|rack| !members.iter().any(|it| is_in(it, rack))) {
            bail!("no node is in the rack {rack}; see `tensorkeel status`");
        }
        if !self.hosts.is_empty() || !self.racks.is_empty() {
            members.retain(|it| {
                self.hosts.iter().any(|name| is_called(it, name))
                    || self.racks.iter().any(|rack| is_in(it, rack))
            });
        }
        members.sort_by_key(|it| (it.name.as_str().len(), it.name.clone()));
        Ok(members)
    }
}

/// A session.
#[derive(Debug, clap::Args)]
pub(crate) struct SessionTarget {
    /// The session's name
    pub(crate) session: String,
    /// Its namespace [default: the only one that has a session of that name]
    #[arg(long, short)]
    namespace: Option<String>,
    /// Its tenant
    #[arg(long)]
    tenant: Option<String>,
}

impl SessionTarget {
    pub(crate) async fn cache(&self, client: &Client) -> anyhow::Result<Cache> {
        if let Some(namespace) = &self.namespace {
            return cache_of(client, namespace, self.tenant.as_deref());
        }
        let mut sessions = client.sessions().await?;
        sessions.retain(|info| info.session.name.as_str() == self.session);
        sessions.retain(|info| {
            self.tenant.is_none() || info.session.namespace.tenant() == self.tenant.as_deref()
        });
        match &sessions[..] {
            [only] => Ok(client.cache(only.session.namespace.0.as_str())?),
            [] => bail!("no session is called {}; see `tensorkeel sessions`", self.session),
            _ => bail!(
                "several namespaces have a session called {}: give --namespace or --tenant",
                self.session
            ),
        }
    }
}

pub(crate) fn cache_of(client: &Client, namespace: &str, tenant: Option<&str>) -> anyhow::Result<Cache> {
    let cache = client.cache(namespace)?;
    Ok(tenant.map_or(Ok(cache.clone()), |tenant| cache.for_tenant(tenant))?)
}

/// The metadata store.
#[derive(Debug, clap::Args)]
pub(crate) struct EtcdTarget {
    /// The members of etcd, separated by commas [default: those of `tensorkeel up`, or else 127.0.0.1:2379]
    #[arg(long, env = "TENSORKEEL_ETCD_ENDPOINTS", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(hide_env_values = true)]
    etcd_endpoints: Option<Vec<String>>,
    /// A directory of certificates for etcd, such as the operator's from `tensorkeel certs`
    #[arg(long, env = "TENSORKEEL_ETCD_CERTS", value_name = "DIR")]
    etcd_certs: Option<PathBuf>,
    /// A node's settings, for what no flag or variable gives
    #[arg(long, env = "TENSORKEEL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

impl EtcdTarget {
    /// Its endpoints, and what to show them.
    pub(crate) fn find(&self) -> anyhow::Result<(Vec<String>, Option<Credentials>)> {
        let config = self.resolve(None)?;
        let credentials = config.etcd_credentials()?;
        Ok((config.etcd_endpoints, credentials))
    }

    fn resolve(&self, etcd_prefix: Option<String>) -> anyhow::Result<tensorkeel_node::Config> {
        let of_up = || self.etcd_endpoints.is_none().then(|| up_settings::find(&default_socket())).flatten();
        let settings = Settings {
            config: self.config.clone().or_else(of_up),
            etcd_prefix,
            etcd_endpoints: self.etcd_endpoints.clone(),
            etcd_certs: self.etcd_certs.clone(),
            ..Settings::default()
        };
        Ok(settings.resolve()?)
    }
}

/// One cluster's records in the metadata store.
#[derive(Debug, clap::Args)]
pub(crate) struct CatalogTarget {
    #[command(flatten)]
    etcd: EtcdTarget,
    /// The prefix of the cluster's keys in etcd [default: /tensorkeel]
    #[arg(long, env = "TENSORKEEL_ETCD_PREFIX", value_name = "PREFIX")]
    etcd_prefix: Option<String>,
}

impl CatalogTarget {
    pub(crate) fn connect(&self) -> anyhow::Result<Catalog> {
        let config = self.etcd.resolve(self.etcd_prefix.clone())?;
        Ok(Catalog::connect(
            &config.etcd_endpoints,
            &config.etcd_prefix,
            config.etcd_credentials()?.as_ref(),
        )?)
    }
}

/// [`is_listening`] for each of `members`.
pub(crate) async fn listening(members: &[&Member]) -> Vec<bool> {
    stream::iter(members)
        .map(|member| is_listening(&member.address))
        .buffered(CONCURRENT_PROBES)
        .collect()
        .await
}

/// Whether a process, even a paused one, has `address` open.
pub(crate) async fn is_listening(address: &str) -> bool {
    let connect = tokio::net::TcpStream::connect(address);
    matches!(tokio::time::timeout(Duration::from_secs(2), connect).await, Ok(Ok(_)))
}
