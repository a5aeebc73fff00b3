//! What a release has stored opens whole. Each archive here is a small cluster that `tools/store-fixture` has stored.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::try_join_all;
use serde::Deserialize;
use serde_json::json;
use socket2::Socket;
use tensorkeel_catalog::{Catalog, DEFAULT_PREFIX};
use tensorkeel_client::{Blocks, Client, Error, Key, TenantRules};
use tensorkeel_cluster::{ClusterOptions, Disk, Members};
use tensorkeel_core::engine::Retention;
use tensorkeel_core::{Digest, Name, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::command::{report, tensorkeel};
use crate::fixture::{Fixture, NAMESPACE, eventually, options};
use crate::runbook::restores::{start_nodes, stop_nodes};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/stored");
/// A saved directory begins with a magic line and the digest of its body.
const MAGIC: &[u8] = b"tensorkeel directory\n";
const BODY: usize = MAGIC.len() + size_of::<Digest>();

/// What an archive must mean.
#[derive(Deserialize)]
struct Expected {
    hosts: usize,
    disk_bytes: u64,
    /// The bytes of each block and each shard of weights, in hexadecimal. `VERSION/SHARD` comes before `SHARD`.
    blocks: BTreeMap<String, String>,
    sessions: Vec<Session>,
    chains: Vec<Chain>,
    #[serde(default)]
    ranked: Vec<Ranked>,
    /// Keys that were truncated away.
    cut_keys: Vec<String>,
    quotas: BTreeMap<String, u64>,
    disabled: BTreeSet<String>,
    model: String,
    versions: BTreeMap<String, Vec<String>>,
    aliases: BTreeMap<String, String>,
    deleted: Vec<String>,
    /// The key with which the drives are encrypted.
    cache_key: Option<String>,
    #[serde(default)]
    tenants: BTreeMap<String, TenantRules>,
}

#[derive(Deserialize)]
struct Session {
    namespace: String,
    name: String,
    keys: Vec<String>,
    retention: Retention,
}

#[derive(Deserialize)]
struct Chain {
    namespace: String,
    keys: Vec<String>,
    freed_with: Option<String>,
}

/// A session and a put of several ranks. `KEY-RANK` names a part's bytes.
#[derive(Deserialize)]
struct Ranked {
    name: String,
    ranks: u32,
    keys: Vec<String>,
    put: Vec<String>,
}

/// A cluster whose nodes are down, and whose disks are an archive's.
struct Stored {
    cluster: Fixture,
    expected: Expected,
    files: tempfile::TempDir,
}

impl Stored {
    /// With etcd's records.
    async fn unpack(archive: &Path) -> Result<Self> {
        let this = Self::without_etcd(archive).await?;
        fill_etcd(&this.cluster, this.files.path()).await?;
        Ok(this)
    }

    async fn without_etcd(archive: &Path) -> Result<Self> {
        let files = unpack(archive).await?;
        let expected: Expected = serde_json::from_slice(&fs::read(files.path().join("expected.json"))?)?;
        let mut options = ClusterOptions { disk_bytes: expected.disk_bytes, ..options(expected.hosts) };
        if let Some(key) = &expected.cache_key {
            let [file, settings] = ["key", "node.toml"].map(|name| files.path().join(name));
            fs::write(&file, key)?;
            fs::set_permissions(&file, std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
            fs::write(&settings, format!("cache_key_file = {file:?}"))?;
            options.node_args.push(format!("--config={}", settings.display()));
        }
        let cluster = Fixture::with(options).await?;
        swap_disks(&cluster, files.path()).await?;
        Ok(Self { cluster, expected, files })
    }

    async fn start(&self) -> Result<()> {
        start_nodes(&self.cluster, (0..self.cluster.hosts()).map(|host| (host, Disk::Same))).await
    }

    async fn is_whole(&self) -> Result<()> {
        self.has_the_catalog().await?;
        let (client, Expected { sessions, chains, cut_keys, .. }) =
            (self.cluster.connect(0).await?, &self.expected);
        let listed = client.sessions().await?.into_iter().filter(|it| it.session.as_chain().is_none());
        let listed = listed.map(|it| {
            (
                (it.session.namespace.to_string(), it.session.name.to_string()),
                (it.blocks as usize, it.retention),
            )
        });
        let wanted = sessions
            .iter()
            .map(|it| ((it.namespace.clone(), it.name.clone()), (it.keys.len(), it.retention)));
        let ranked = self.expected.ranked.iter();
        let ranked =
            ranked.map(|it| ((NAMESPACE.into(), it.name.clone()), (it.keys.len(), Retention::Evictable)));
        assert_eq!(BTreeMap::from_iter(listed), BTreeMap::from_iter(wanted.chain(ranked)));
        self.has_the_ranks_parts(&client).await?;

        // By keys first, while every block is only on the drives.
        let of_chains = chains.iter().map(|it| (&*it.namespace, &it.keys));
        for (namespace, keys) in of_chains.chain(sessions.iter().map(|it| (&*it.namespace, &it.keys))) {
            let cache = client.cache(namespace)?;
            let is_found =
                async || Ok(keys.is_empty() || self.keys_in(&cache.resolve(&as_keys(keys)).await?) == *keys);
            eventually(&format!("{:?} is found by its keys", keys.last()), is_found).await?;
        }
        assert_eq!(client.cache(NAMESPACE)?.prefix_len(&as_keys(cut_keys)).await?, 0);
        self.has_the_sessions(&self.cluster.connect(1).await?).await
    }

    async fn has_the_ranks_parts(&self, client: &Client) -> Result<()> {
        for Ranked { name, ranks, keys, put } in &self.expected.ranked {
            let found = |view: &Blocks| Vec::from_iter(view.iter().map(|block| hex(block.data())));
            let parts = |keys: &[String]| {
                let part = |rank, key| self.expected.blocks[&format!("{key}-{rank}")].clone();
                Vec::from_iter((0..*ranks).map(|rank| Vec::from_iter(keys.iter().map(|key| part(rank, key)))))
            };
            let has_all = async || {
                let (engine, mut views) = (tensorkeel_client::draw_engine_name(), Vec::new());
                for rank in 0..*ranks {
                    let cache =
                        client.cache(NAMESPACE)?.for_rank_of(&engine, rank, *ranks)?.for_request("check")?;
                    views.push((cache.resolve(&as_keys(put)).await?, cache.read(name).await?));
                }
                assert_eq!(Vec::from_iter(views.iter().map(|(_, listed)| found(listed))), parts(keys));
                Ok(views.iter().map(|(by_keys, _)| found(by_keys)).eq(parts(put)))
            };
            eventually("the ranks find their parts by their keys", has_all).await?;
        }
        Ok(())
    }

    async fn has_the_sessions(&self, client: &Client) -> Result<()> {
        for Session { namespace, name, keys, .. } in &self.expected.sessions {
            assert_eq!(self.keys_in(&client.cache(namespace)?.read(name).await?), *keys, "{name}");
        }
        Ok(())
    }

    async fn has_the_catalog(&self) -> Result<()> {
        let Expected { model, versions, aliases, deleted, quotas, disabled, blocks, .. } = &self.expected;
        let client = self.cluster.connect(2).await?;
        for (alias, version) in aliases {
            assert_eq!(client.locate(model, alias).await?.upload.version.as_str(), version);
        }
        for (version, shards) in versions {
            let loaded = client.weights(model, version).await?;
            for shard in shards {
                let bytes = blocks.get(&format!("{version}/{shard}")).unwrap_or(&blocks[shard]);
                assert_eq!(hex(&loaded.shard(shard).await?), *bytes);
            }
        }
        for version in deleted {
            assert!(matches!(client.locate(model, version).await, Err(Error::Miss(_))));
        }
        let namespaces = client.namespaces().await?.into_iter();
        assert_eq!(
            BTreeMap::from_iter(
                namespaces.filter_map(|it| Some((it.namespace.to_string(), it.quota_bytes?)))
            ),
            *quotas
        );
        let off = client.policies().await?.into_iter().filter(|it| !it.enabled);
        assert_eq!(BTreeSet::from_iter(off.map(|it| it.name.to_string())), *disabled);
        let ruled = client.tenants().await?.into_iter().filter(|it| it.rules != TenantRules::default());
        assert_eq!(
            BTreeMap::from_iter(ruled.map(|it| (it.tenant.to_string(), it.rules))),
            self.expected.tenants
        );
        Ok(())
    }

    /// The keys of `view`, once its bytes have been checked.
    fn keys_in(&self, view: &Blocks) -> Vec<String> {
        let key = |block: tensorkeel_client::Block| {
            let key = String::from_utf8_lossy(block.key()).into_owned();
            assert!(hex(block.data()) == self.expected.blocks[&key], "{key} has the wrong bytes");
            key
        };
        view.iter().map(key).collect()
    }

    /// The digest of every file of every host.
    fn digests(&self) -> Result<BTreeMap<PathBuf, Digest>> {
        let mut digests = BTreeMap::new();
        let mut paths = (0..self.cluster.hosts())
            .map(|host| self.cluster.data_dir(host))
            .collect::<Result<Vec<_>, _>>()?;
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                paths.extend(fs::read_dir(path)?.flatten().map(|entry| entry.path()));
            } else {
                digests.insert(path.clone(), Digest::of(&fs::read(path)?));
            }
        }
        Ok(digests)
    }

    /// Checks that host 0 stops with all of `words`, and has changed neither a file nor a record.
    async fn is_refused(&self, words: &[&str]) -> Result<()> {
        let before = (self.digests()?, revision(&self.cluster).await?);
        let error = self.cluster.restart(0, Disk::Same).await.err().context("it has started")?.to_string();
        assert!(words.iter().all(|word| error.contains(word)), "{error}");
        assert_eq!((self.digests()?, revision(&self.cluster).await?), before);
        Ok(())
    }
}

fn archives() -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(ARCHIVES)?.flatten().map(|entry| entry.path());
    let archives = Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == "gz")));
    ensure!(archives.contains(&format_9()));
    Ok(archives)
}

fn format_9() -> PathBuf {
    Path::new(ARCHIVES).join("format-9.tar.gz")
}

fn as_keys(keys: &[String]) -> Vec<Key> {
    keys.iter().map(|key| Key::new(key.as_bytes()).unwrap()).collect()
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub(crate) async fn unpack(archive: &Path) -> Result<tempfile::TempDir> {
    let files = tempfile::tempdir()?;
    ensure!(
        Command::new("tar").arg("xzf").arg(archive).arg("-C").arg(files.path()).status().await?.success()
    );
    Ok(files)
}

/// Stops the nodes, empties etcd, and gives each host the disk that is named after it in `files`. Their ports stay taken.
pub(crate) async fn swap_disks(cluster: &Fixture, files: &Path) -> Result<Vec<Socket>> {
    let ports = stop_nodes(cluster, 0..cluster.hosts()).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    for host in 0..cluster.hosts() {
        let (disk, old) = (cluster.data_dir(host)?, files.join(cluster.name(host)));
        fs::remove_dir_all(&disk)?;
        ensure!(Command::new("mv").arg(old).arg(disk).status().await?.success());
    }
    Ok(ports)
}

/// Puts the records of `etcd.json`, as often as it takes to reach the revision that the nodes' disks remember.
pub(crate) async fn fill_etcd(cluster: &Fixture, files: &Path) -> Result<()> {
    let saved: serde_json::Value = serde_json::from_slice(&fs::read(files.join("etcd.json"))?)?;
    let records = saved["records"].as_array().context("it has no records")?;
    let puts: Vec<_> = records.iter().map(|record| json!({ "request_put": record })).collect();
    for _ in 0..saved["revision"].as_u64().context("it has no revision")? {
        transact(cluster, &puts).await?;
    }
    Ok(())
}

async fn revision(cluster: &Fixture) -> Result<serde_json::Value> {
    Ok(transact(cluster, &[]).await?["header"]["revision"].take())
}

async fn transact(cluster: &Fixture, ops: &[serde_json::Value]) -> Result<serde_json::Value> {
    let (body, address) = (json!({ "success": ops }).to_string(), cluster.metadata().endpoints().remove(0));
    let mut etcd = TcpStream::connect(address.trim_start_matches("http://")).await?;
    let request = format!("POST /v3/kv/txn HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let mut answer = String::new();
    etcd.write_all(request.as_bytes()).await?;
    etcd.read_to_string(&mut answer).await?;
    ensure!(answer.contains(r#""succeeded":true"#), "{answer}");
    Ok(serde_json::from_str(answer.split_once("\r\n\r\n").context("it has no body")?.1)?)
}

#[tokio::test]
async fn every_stored_cluster_opens_whole_and_is_whole_again_once_this_build_has_stored_it() -> Result<()> {
    for archive in archives()? {
        println!("{}", archive.display());
        let stored = Stored::unpack(&archive).await?;

        stored.start().await?;

        for host in 0..stored.cluster.hosts() {
            let client = stored.cluster.connect(host).await?;
            eventually("its rollout goes on", async || Ok(client.status().await?.used_bytes > 0)).await?;
        }
        stored.is_whole().await?;
        stored.cluster.stop().await?;
        stored.cluster.start_again().await?;
        stored.cluster.wait_ready().await?;
        stored.has_the_sessions(&stored.cluster.connect(3).await?).await?;
        stored.is_whole().await?;
    }
    Ok(())
}

#[tokio::test]
async fn stored_sessions_go_on_and_their_frees_take_what_was_put_for_them() -> Result<()> {
    for archive in archives()? {
        let stored = Stored::unpack(&archive).await?;
        stored.start().await?;
        let client = stored.cluster.connect(1).await?;
        stored.has_the_sessions(&client).await?;

        for Session { namespace, name, keys, .. } in &stored.expected.sessions {
            let cache = client.cache(namespace)?;
            let session = cache.open(name).await?;
            session.append(crate::fixture::blocks(0..1, 64)).await?;
            assert_eq!(session.resolve().await?.len() as usize, keys.len() + 1);
        }
        let attached =
            stored.expected.chains.iter().filter_map(|it| {
                Some((client.cache(&it.namespace).unwrap(), it.freed_with.as_ref()?, &it.keys))
            });
        for (cache, _, keys) in attached.clone() {
            eventually("it is there", async || {
                Ok(stored.keys_in(&cache.resolve(&as_keys(keys)).await?) == *keys)
            })
            .await?;
        }
        for (cache, session, keys) in attached {
            cache.free(session).await?;
            assert_eq!(cache.resolve(&as_keys(keys)).await?.len(), 0);
        }
    }
    Ok(())
}

#[tokio::test]
async fn every_stored_backup_restores_its_catalog() -> Result<()> {
    for archive in archives()? {
        let stored = Stored::without_etcd(&archive).await?;
        let endpoints = format!("--etcd-endpoints={}", stored.cluster.metadata().endpoints().join(","));
        let backup = stored.files.path().join("catalog.backup").display().to_string();

        // The backup's members are long gone, and any other test may have been given their ports.
        let restored =
            report(tensorkeel(&["metadata", "restore", "--force", &endpoints, &backup]).output().await?)?;

        assert!(restored.get("error").is_none(), "{restored}");
        stored.start().await?;
        stored.has_the_catalog().await?;
    }
    Ok(())
}

/// Until a shard serves again, each life of a node must leave its checkpoints to the next.
#[tokio::test]
async fn an_import_that_is_killed_at_any_step_loses_nothing() -> Result<()> {
    let stored = Stored::unpack(&format_9()).await?;
    let cluster = &stored.cluster;
    let file = |host| anyhow::Ok(cluster.data_dir(host)?.join("directory"));

    // It has read its files, and waits for etcd.
    cluster.metadata().kill(Members::All).await?;
    for host in 0..cluster.hosts() {
        cluster.restart(host, Disk::Same).await?;
        eventually("it waits", async || {
            Ok(cluster.socket(host)?.exists() && cluster.log(host)?.contains("waiting for"))
        })
        .await?;
        cluster.kill(host).await?;
    }
    cluster.metadata().restart(Members::All, Disk::Same).await?;
    for host in 0..cluster.hosts() {
        // It has joined, and perhaps opened its drives. Alone it can bring no shard back.
        cluster.restart(host, Disk::Same).await?;
        cluster.kill(host).await?;
        cluster.restart(host, Disk::Same).await?;
        let client = cluster.connect(host).await?;
        eventually("its drives are open", async || Ok(client.status().await?.disk.fragments > 0)).await?;
        if host % 2 == 0 {
            // It has saved what it imported, in this build's format. The others' files stay in theirs.
            let imported = fs::read(file(host)?)?;
            let exit = cluster.terminate(host).await;
            if host == 0 {
                exit?;
            } else {
                let failure =
                    exit.expect_err("it is a holder, and the host before it was killed").to_string();
                let words = format!("may have the last copy of {}@", stored.expected.model);
                assert!(failure.contains("exit status: 1") && failure.contains(&words), "{failure}");
            }
            assert_ne!(fs::read(file(host)?)?[BODY + 4], imported[BODY + 4]);
        } else {
            // It was killed halfway through saving that.
            cluster.kill(host).await?;
            fs::write(file(host)?.with_extension("new"), &fs::read(file(0)?)?[..2 * BODY])?;
        }
    }
    // The shards are coming back.
    try_join_all((0..cluster.hosts()).map(|host| cluster.restart(host, Disk::Same))).await?;
    cluster.restart(1, Disk::Same).await?;

    cluster.wait_ready().await?;
    stored.is_whole().await
}

#[tokio::test]
async fn a_later_format_or_an_unreadable_directory_stops_the_node_before_it_changes_anything() -> Result<()> {
    let stored = Stored::unpack(&format_9()).await?;
    let data_dir = stored.cluster.data_dir(0)?;
    let file = data_dir.join("directory");
    let intact = fs::read(&file)?;
    let seal = |body: &[u8]| fs::write(&file, [MAGIC, &Digest::of(body).0, body].concat());

    seal(&[1, 0, 0, 0, 13])?;
    stored.is_refused(&["saved directory", "format 13", "reads up to 12"]).await?;
    // Its header has a field with the tag 15.
    seal(&[3, 0, 0, 0, 10, 15 << 3, 1])?;
    stored.is_refused(&["saved directory", "a later release"]).await?;
    seal(&intact[BODY..BODY + 100])?;
    stored.is_refused(&["saved directory", "malformed"]).await?;
    // No user can read this, not even root.
    fs::remove_file(&file)?;
    fs::create_dir(&file)?;
    stored.is_refused(&["saved directory", "Is a directory"]).await?;
    fs::remove_dir(&file)?;
    fs::write(&file, intact)?;
    for folder in [data_dir.clone(), data_dir.join("cache/tensorkeel-cache")] {
        fs::write(folder.join("format-13"), "")?;
        stored.is_refused(&[&folder.to_string_lossy(), "format 13"]).await?;
        fs::remove_file(folder.join("format-13"))?;
    }

    stored.start().await?;
    stored.has_the_sessions(&stored.cluster.connect(0).await?).await?;
    stored.is_whole().await
}

#[tokio::test]
async fn a_wrong_or_missing_key_stops_the_node_before_it_changes_anything() -> Result<()> {
    let stored = Stored::unpack(&Path::new(ARCHIVES).join("tenants.tar.gz")).await?;
    let [key, settings] = ["key", "node.toml"].map(|name| stored.files.path().join(name));

    for (file, text, word) in [
        (&key, &*"f".repeat(64), "give the right --cache-key-file"),
        (&key, "too short", "hexadecimal"),
        (&settings, "", "give the right --cache-key-file"),
    ] {
        let right = fs::read(file)?;
        fs::write(file, text)?;
        stored.is_refused(&[word]).await?;
        fs::write(file, right)?;
    }

    stored.start().await?;
    stored.is_whole().await
}

/// `/tensorkeel/cluster`, and the range of `/tensorkeel/map/m/`, in Base64.
const FOUNDING: &str = "L3RlbnNvcmtlZWwvY2x1c3Rlcg==";
const MEMBERS: [&str; 2] = ["L3RlbnNvcmtlZWwvbWFwL20v", "L3RlbnNvcmtlZWwvbWFwL20w"];

/// The keys, still in Base64, and the values of a `range` of etcd's records.
async fn records(cluster: &Fixture, range: serde_json::Value) -> Result<Vec<(serde_json::Value, Vec<u8>)>> {
    let reply = transact(cluster, &[json!({ "request_range": range })]).await?;
    let records = reply["responses"][0]["response_range"]["kvs"].as_array().context("there is none")?;
    let read = |it: &serde_json::Value| {
        Ok((it["key"].clone(), BASE64_STANDARD.decode(it["value"].as_str().unwrap_or_default())?))
    };
    records.iter().map(read).collect()
}

#[tokio::test]
async fn an_upgrade_waits_for_the_earlier_release_to_stop_and_then_shuts_it_out() -> Result<()> {
    upgrade_waits_and_shuts_out("protocol-10.tar.gz", 1).await?;
    upgrade_waits_and_shuts_out("format-11.tar.gz", 2).await
}

/// Every earlier release refuses a later format of etcd's records than its own, and from protocol 10 on a folder's later mark.
async fn upgrade_waits_and_shuts_out(archive: &str, earlier_format: u8) -> Result<()> {
    let stored = Stored::unpack(&Path::new(ARCHIVES).join(archive)).await?;
    let (cluster, mark) = (&stored.cluster, stored.cluster.data_dir(0)?.join("format-12"));
    let format = async || anyhow::Ok(records(cluster, json!({ "key": FOUNDING })).await?[0].1[0]);
    let old_node = TcpListener::bind("127.0.0.1:0").await?;
    let catalog = Catalog::connect(&cluster.metadata().endpoints(), DEFAULT_PREFIX, None)?;
    let recorded = catalog.member(&Name::new("host-1")?).await?.context("it is no member")?.address;
    let address = old_node.local_addr()?.to_string();
    for (key, mut value) in records(cluster, json!({"key": MEMBERS[0], "range_end": MEMBERS[1]})).await? {
        if let Some(at) = value.windows(recorded.len()).position(|it| it == recorded.as_bytes()) {
            value.splice(
                at - 1..at + recorded.len(),
                [address.len() as u8].into_iter().chain(address.bytes()),
            );
            transact(
                cluster,
                &[json!({"request_put": {"key": key, "value": BASE64_STANDARD.encode(value)}})],
            )
            .await?;
        }
    }
    let refuse_callers = tokio::spawn(async move {
        let mut refusal = Vec::new();
        frame::encode(&Err::<(), _>((false, "the callee speaks protocol version 10, not 11")), &mut refusal);
        while let Ok((mut caller, _)) = old_node.accept().await {
            _ = caller.write_all(&refusal).await;
            _ = caller.read_to_end(&mut Vec::new()).await;
        }
    });

    let waits = async || Ok(cluster.log(0)?.contains("runs an earlier release"));
    tokio::select! {
        started = cluster.restart(0, Disk::Same) => panic!("it did not wait: {started:?}"),
        waiting = eventually("it waits", waits) => waiting?,
    }
    assert_eq!((format().await?, mark.exists()), (earlier_format, false));

    refuse_callers.abort();
    stored.start().await?;
    eventually("the folder is marked", async || Ok(mark.exists())).await?;
    assert_eq!(format().await?, 3);
    assert!(catalog.back_up().await?.encode().starts_with(b"tensorkeel catalog\n\x03\0"));
    stored.is_whole().await
}

#[tokio::test]
async fn a_member_whose_record_cannot_be_read_is_not_taken_for_dead() -> Result<()> {
    let (cluster, names) =
        (Fixture::start(4).await?, Vec::from_iter((0..40).map(|it| format!("agent-{it}"))));
    for name in &names {
        cluster.caches[0].open(name).await?.append(crate::fixture::blocks(0..1, 64)).await?;
    }
    cluster.terminate(3).await?;
    let mut others = records(&cluster, json!({"key": MEMBERS[0], "range_end": MEMBERS[1]})).await?;
    others.retain(|(_, value)| !String::from_utf8_lossy(value).contains("host-3"));
    let write_with = async |tail: &[u8]| {
        let put = |(key, value): &(_, Vec<u8>)| json!({"request_put": {"key": key, "value": BASE64_STANDARD.encode([value, tail].concat())}});
        transact(&cluster, &Vec::from_iter(others.iter().map(put))).await
    };
    write_with(&[15 << 3, 1]).await?;

    let refusal = cluster.restart(3, Disk::Same).await.err().context("it has started")?.to_string();

    assert!(refusal.contains("cannot read etcd's record"), "{refusal}");
    write_with(&[]).await?;
    cluster.restart(3, Disk::Same).await?;
    cluster.wait_ready().await?;
    for name in &names {
        assert_eq!(cluster.caches[0].read(name).await?.len(), 1);
    }
    Ok(())
}
