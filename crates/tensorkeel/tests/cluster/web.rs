//! What a node serves over HTTP, and the monitoring files that rest on it.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tensorkeel_client::{Name, Source};
use tensorkeel_cluster::ClusterOptions;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::fixture::{Fixture, blocks, eventually, options};

const CHECKOUT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Three hosts, of which the first serves HTTP and has had two turns of one session and loaded a model.
struct Site {
    cluster: Fixture,
    address: String,
}

impl Site {
    async fn start() -> Result<Self> {
        let cluster =
            Fixture::with(ClusterOptions { http: Some("127.0.0.1:0".into()), ..options(3) }).await?;
        let address = cluster.status(0).await?.url.context("it has no address")?.replace("http://", "");
        cluster.caches[1].open("a & b").await?.append(blocks(0..3, 100)).await?;
        for turn in 3..5 {
            let session = cluster.caches[0].open("a & b").await?;
            session.resolve().await?;
            session.append(blocks(turn..turn + 1, 100)).await?;
        }
        let shards = (0..3).map(|shard| (format!("{shard}.bin"), vec![shard; 1000].into())).collect();
        let client = &cluster.clients[0];
        client.publish("org/smol", "1", Source::Buffers(shards)).await?;
        eventually("the model is loaded", async || {
            let rollout =
                client.declare("org/smol", "1", Some(&["0.bin", "2.bin"]), &[Name::new("host-0")?]).await?;
            Ok(rollout.replicas[0].1.clone()?.is_complete())
        })
        .await?;
        Ok(Self { cluster, address })
    }

    async fn send(&self, method: &str, path: &str) -> Result<(u16, String)> {
        send(&self.address, method, path).await
    }

    async fn json(&self, path: &str) -> Result<Value> {
        let (status, body) = self.send("GET", path).await?;
        ensure!(status == 200, "{path}: {status} {body}");
        Ok(serde_json::from_str(&body)?)
    }
}

/// Gives the status and the body.
pub(crate) async fn send(address: &str, method: &str, path: &str) -> Result<(u16, String)> {
    send_with(address, method, path, "").await
}

/// Each of the `headers` ends its own line.
pub(crate) async fn send_with(
    address: &str,
    method: &str,
    path: &str,
    headers: &str,
) -> Result<(u16, String)> {
    let (mut stream, mut response) = (TcpStream::connect(address).await?, String::new());
    stream
        .write_all(format!("{method} {path} HTTP/1.1\r\nhost: localhost\r\n{headers}\r\n").as_bytes())
        .await?;
    stream.read_to_string(&mut response).await?;
    let (head, body) = response.split_once("\r\n\r\n").context("it has no body")?;
    Ok((head["HTTP/1.1 ".len()..][..3].parse()?, body.into()))
}

#[tokio::test]
async fn metrics_count_turns_satisfy_promtool_and_are_all_that_alerts_and_panels_use() -> Result<()> {
    let site = Site::start().await?;

    let (_, metrics) = site.send("GET", "/metrics").await?;

    for line in [
        "tensorkeel_turn_wait_seconds_count 2",
        r#"tensorkeel_call_seconds_bucket{call="resolve",le="+Inf"} 2"#,
        r#"tensorkeel_session_blocks_total{outcome="found"} 7"#,
        r#"tensorkeel_weights_loaded_bytes{model="org/smol",version="1"} 2000"#,
    ] {
        assert!(metrics.lines().any(|it| it == line), "{line} is not in\n{metrics}");
    }
    promtool(&["check", "metrics"], &metrics).await?;
    for file in ["alerts.yml", "grafana.json"] {
        let text = monitoring_file(file)?;
        let words = text.split(|letter: char| !letter.is_alphanumeric() && !"_:".contains(letter));
        // The engines' tests look for those of `vllm:`.
        for name in words.filter(|word| word.starts_with("tensorkeel_")) {
            assert!(
                metrics.lines().any(|line| line.split(['{', ' ']).next() == Some(name)),
                "{file}: {name}"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn alerts_fire_when_they_should_and_every_panel_is_a_valid_query() -> Result<()> {
    promtool(&["test", "rules", "alerts.test.yml"], "").await?;

    let dashboard: Value =
        serde_json::from_str(&monitoring_file("grafana.json")?.replace("$__rate_interval", "1m"))?;
    let targets = list(&dashboard["panels"]).iter().flat_map(|panel| list(&panel["targets"]));
    let rule =
        |(index, target): (usize, &Value)| json!({"record": format!("q{index}"), "expr": target["expr"]});
    let rules =
        json!({"groups": [{"name": "panels", "rules": targets.enumerate().map(rule).collect::<Vec<_>>()}]});
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, rules.to_string())?;
    promtool(&["check", "rules", file.path().to_str().unwrap()], "").await
}

#[tokio::test]
async fn the_api_answers_as_it_is_described_and_only_reads() -> Result<()> {
    let site = Site::start().await?;
    let described = site.json("/api/v1/openapi.json").await?;
    let schemas = &described["components"]["schemas"];

    let (mut overview, mut story) = (Value::Null, Value::Null);
    eventually("the model and the session are shown", async || {
        overview = site.json("/api/v1/overview").await?;
        story = site.json("/api/v1/session?namespace=model%401&name=a+%26+b").await?;
        Ok(overview["members"][0]["vitals"]["replicas"][0]["cells"] == "#.#"
            && overview["versions"][0]["copies"] == 2
            && story["record"]["copies"][0] == json!({"node": "host-0", "blocks": 5}))
    })
    .await?;

    assert!(fits(&overview, &schemas["Overview"], schemas), "{overview:#}");
    assert!(fits(&story, &schemas["SessionStory"], schemas), "{story:#}");
    for (path, _) in described["paths"].as_object().unwrap() {
        let expected = if path.ends_with("session") { 400 } else { 200 };
        eventually(path, async || Ok(site.send("GET", path).await?.0 == expected)).await?;
        assert_eq!(site.send("POST", path).await?.0, 405);
    }
    assert_eq!(site.send("GET", "/../etc/passwd").await?.0, 404);
    Ok(())
}

#[tokio::test]
async fn the_overview_shows_a_paused_node_its_takeover_and_a_missing_etcd() -> Result<()> {
    let site = Site::start().await?;
    let client = &site.cluster.clients[0];

    site.cluster.pause(2)?;
    eventually("the takeover is shown", async || {
        let overview = client.overview().await?;
        let is_told = |text: &str| text.contains("took over") && text.contains("from host-2");
        assert!(overview.members[2].vitals.is_none());
        Ok(overview.shards.iter().all(|shard| shard.owner != "host-2")
            && overview.events.iter().any(|event| is_told(&event.text)))
    })
    .await?;

    site.cluster.set_metadata_isolated(true).await?;
    eventually("the catalog is shown as missing", async || {
        let overview = site.json("/api/v1/overview").await?;
        Ok(overview["versions"].is_null() && overview["members"][1]["vitals"].is_object())
    })
    .await
}

#[tokio::test]
async fn clients_that_never_finish_keep_neither_turns_nor_probes_waiting_for_ever() -> Result<()> {
    let site = Site::start().await?;
    let mut idlers = Vec::new();
    for _ in 0..300 {
        idlers.push(TcpStream::connect(&site.address).await?);
    }

    site.cluster.caches[0].open("meanwhile").await?.append(blocks(0..1, 100)).await?;

    assert_eq!(site.send("GET", "/healthz").await?, (200, "alive\n".into()));
    assert_eq!(idlers[0].read(&mut [0]).await?, 0, "the oldest was closed");
    assert_eq!(site.cluster.status(1).await?.url, None);
    Ok(())
}

/// Whether `value` has exactly the fields and the types of `schema`.
fn fits(value: &Value, schema: &Value, schemas: &Value) -> bool {
    if let Some(path) = schema["$ref"].as_str() {
        return fits(value, &schemas[path.rsplit('/').next().unwrap()], schemas);
    }
    match (schema["type"].as_str(), value) {
        (None, _) => list(&schema["oneOf"]).iter().any(|choice| fits(value, choice, schemas)),
        (Some("object"), Value::Object(fields)) => {
            fields.len() == list(&schema["required"]).len()
                && fields.iter().all(|(name, field)| fits(field, &schema["properties"][name], schemas))
        }
        (Some("array"), Value::Array(items)) => {
            items.iter().all(|item| fits(item, &schema["items"], schemas))
        }
        (Some("string"), Value::String(_)) => {
            schema["enum"].is_null() || list(&schema["enum"]).contains(value)
        }
        (Some("integer"), _) => value.is_u64(),
        (Some("number"), Value::Number(_))
        | (Some("boolean"), Value::Bool(_))
        | (Some("null"), Value::Null) => true,
        _ => false,
    }
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn monitoring_file(name: &str) -> Result<String> {
    Ok(std::fs::read_to_string(format!("{CHECKOUT}/deploy/monitoring/{name}"))?)
}

async fn promtool(args: &[&str], input: &str) -> Result<()> {
    let unpacked = Path::new(CHECKOUT).join(".tools/promtool");
    let mut command = Command::new(if unpacked.exists() { unpacked } else { "promtool".into() });
    command.args(args).current_dir(format!("{CHECKOUT}/deploy/monitoring"));
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = child.context("there is no promtool: run tools/install-promtool")?;
    child.stdin.take().unwrap().write_all(input.as_bytes()).await?;
    let output = child.wait_with_output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    Ok(())
}

#[tokio::test]
async fn idlers_from_one_address_displace_only_each_other() -> Result<()> {
    let cluster = Fixture::with(ClusterOptions { http: Some("127.0.0.1:0".into()), ..options(1) }).await?;
    let address =
        cluster.status(0).await?.url.context("it has no address")?.replace("http://", "").parse()?;
    let connect = async |from: &str| {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind(from.parse()?)?;
        anyhow::Ok(socket.connect(address).await?)
    };
    let ask = async |mut stream: TcpStream| {
        let mut response = String::new();
        stream.write_all(b"GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n").await?;
        stream.read_to_string(&mut response).await.map(|_| response.starts_with("HTTP/1.1 200"))
    };

    // The port waits three seconds for a question, so on a busy machine a round may prove nothing.
    for _ in 0..3 {
        let (prober, mut idlers) = (connect("127.0.0.1:0").await?, Vec::new());
        let began = std::time::Instant::now();
        for _ in 0..6 {
            for _ in 0..50 {
                idlers.push(connect("127.0.0.66:0").await?);
            }
            // Once this is answered, all before it have been accepted.
            ask(connect("127.0.0.66:0").await?).await.ok();
        }
        if ask(prober).await.unwrap_or(false) {
            break;
        }
        assert!(began.elapsed().as_secs() >= 2, "the prober was displaced");
    }
    Ok(())
}
