//! What the picker does for agent platforms. `engines/tests` has it behind Envoy.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use reqwest::{Certificate, Identity};
use serde_json::{Value, json};
use tensorkeel_client::{Error, Retention};
use tokio::process::Child;

use crate::command::tensorkeel;
use crate::fixture::{Fixture, blocks, eventually, options};

const RANKS: [&str; 2] = ["vllm/smol/bf16/b16/r0of2/1a", "vllm/smol/bf16/b16/r1of2/2b"];
const SERVER: &str = "node.tensorkeel.internal";

/// Its only engine is beside the second host.
struct Picker {
    address: SocketAddr,
    engine: TcpListener,
    _process: Child,
}

impl Picker {
    fn start(cluster: &Fixture, dir: &Path, args: &[&str]) -> Result<Self> {
        let (engine, endpoints) = (TcpListener::bind("127.0.0.1:0")?, dir.join("endpoints"));
        fs::write(&endpoints, format!("{} host-1", engine.local_addr()?))?;
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let mut command = tensorkeel(&["picker", "--lookup-timeout=20s", &format!("--listen={address}")]);
        command.arg("--endpoints").arg(endpoints).arg("--socket").arg(cluster.socket(0)?).args(args);
        Ok(Self { address, engine, _process: command.spawn()? })
    }

    /// With the certificate in `dir`, if it `shows` one.
    fn caller(&self, dir: &Path, shows: bool) -> Result<reqwest::Client> {
        #[allow(deprecated, reason = "ring is the only provider")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let [authority, certificate, key] = ["ca.crt", "tls.crt", "tls.key"].map(|it| fs::read(dir.join(it)));
        let roots = Certificate::from_pem_bundle(&authority?)?;
        let http = reqwest::Client::builder().no_proxy().tls_certs_only(roots).resolve(SERVER, self.address);
        let identity = Identity::from_pem(&[certificate?, key?].concat())?;
        Ok(if shows { http.identity(identity) } else { http }.build()?)
    }

    async fn call(&self, http: &reqwest::Client, scheme: &str, line: &str) -> Result<(u16, Value)> {
        let (method, path) = line.split_once(' ').expect("it has a method");
        let url = format!("{scheme}://{SERVER}:{}/api/v1/{path}", self.address.port());
        let response = http.request(method.parse()?, url).send().await?;
        Ok((response.status().as_u16(), serde_json::from_slice(&response.bytes().await?)?))
    }
}

#[tokio::test]
async fn only_a_caller_with_a_certificate_hints_at_a_session_sets_its_lifetime_and_frees_it() -> Result<()> {
    let (cluster, dir) = (Fixture::without_spares(options(2)).await?, tempfile::tempdir()?);
    let cache = |namespace| cluster.clients[0].cache(namespace);
    let own = [cache(RANKS[0])?.for_tenant("acme")?, cache(RANKS[1])?.for_tenant("acme")?];
    let others = [cache(RANKS[0])?, cache("another/application")?.for_tenant("acme")?];
    for cache in own.iter().chain(&others) {
        cache.open("a & b").await?.append(blocks(0..2, 1000)).await?;
    }
    let certs = dir.path().join("certs");
    assert!(tensorkeel(&["certs"]).arg(&certs).output().await?.status.success());
    let picker = Picker::start(&cluster, dir.path(), &[&format!("--certs={}/node", certs.display())])?;
    let (known, stranger) =
        (picker.caller(&certs.join("operator"), true)?, picker.caller(&certs.join("operator"), false)?);
    let call = async |line: &str| picker.call(&known, "https", &line.replace('?', "?name=a+%26+b&")).await;
    let done = (200, json!({ "namespaces": RANKS.map(|it| format!("~tenant/acme/{it}")) }));
    let has_lifetime =
        async || Ok(call("PUT session/lifetime?tenant=acme&seconds=600").await.is_ok_and(|it| it == done));
    eventually("it sets the lifetime on both ranks", has_lifetime).await?;
    let lifetimes = async || {
        let sessions = cluster.clients[0].sessions().await?.into_iter();
        anyhow::Ok(
            sessions.filter(|it| it.retention == Retention::WhileUsed(Duration::from_secs(600))).count(),
        )
    };
    assert_eq!(lifetimes().await?, 2);
    assert_eq!((call("DELETE session/lifetime?tenant=acme").await?, lifetimes().await?), (done.clone(), 0));

    eventually("a hint has the engine's node fetch the session", async || {
        assert_eq!(
            call("POST session/hint?tenant=acme").await?,
            (200, json!({ "engine": picker.engine.local_addr()? }))
        );
        Ok(own[0].costs("a & b").await?.on(&cluster.clients[1].node()).absent_bytes == 0)
    })
    .await?;

    for (line, status) in [
        ("DELETE session?tennant=acme", 400),
        ("DELETE session?tenant=", 400),
        ("PUT session/lifetime?seconds=0", 400),
        ("PUT session/lifetime?seconds=1&tenant=zenith", 404),
        ("GET session?", 404),
    ] {
        assert_eq!(call(line).await?.0, status, "{line}");
    }
    assert!(picker.call(&stranger, "https", "DELETE session?name=a+%26+b").await.is_err());
    let open = Picker::start(&cluster, dir.path(), &[])?;
    let plain = open.caller(&certs.join("operator"), false)?;
    let is_refused = async || {
        Ok(open.call(&plain, "http", "DELETE session?name=a+%26+b").await.is_ok_and(|it| it.0 == 403))
    };
    eventually("a picker without certificates refuses", is_refused).await?;

    assert_eq!(call("DELETE session?tenant=acme").await?, done);
    for (own, other) in own.iter().zip(&others) {
        assert!(matches!(own.read("a & b").await, Err(Error::Miss(_))));
        assert_eq!(other.read("a & b").await?.len(), 2);
    }
    Ok(())
}
