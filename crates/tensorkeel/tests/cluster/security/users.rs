//! Other users of a node's machine. Becoming one takes root, so the tests that do run only when they are asked
//! for, as `make test` does for root. They fail for anybody else.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown, symlink};
use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::{Gid, Uid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};
use tensorkeel_client::{Client, Error};
use tensorkeel_cluster::ClusterOptions;
use tensorkeel_core::engine::Partition;
use tensorkeel_core::weights::publish::socket_beside;

use super::model;
use crate::fixture::{Fixture, blocks, options};

const NOBODY: u32 = 65_534;
const ENGINES: u32 = 4001;
const ADMINS: u32 = 4002;

/// Runs `story` on a thread that belongs to another user, who is in `groups`.
fn as_nobody<T: Send>(groups: &[u32], story: impl AsyncFnOnce() -> Result<T> + Send) -> Result<T> {
    let tell = || {
        set_thread_groups(&groups.iter().map(|&group| Gid::from_raw(group)).collect::<Vec<_>>())?;
        let (group, user) = (Gid::from_raw(NOBODY), Uid::from_raw(NOBODY));
        set_thread_res_gid(group, group, group)?;
        set_thread_res_uid(user, user, user)?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(story())
    };
    std::thread::scope(|scope| scope.spawn(tell).join().expect("the story holds"))
}

async fn start() -> Result<Fixture> {
    as_nobody(&[ENGINES], async || Ok(())).context("only root can become another user")?;
    let node_args = vec![format!("--socket-group={ENGINES}"), format!("--admin-group={ADMINS}")];
    let cluster = Fixture::with(ClusterOptions { node_args, dir: Some("/tmp".into()), ..options(2) }).await?;
    set_mode(cluster.dir(), 0o755)?;
    Ok(cluster)
}

fn set_mode(path: &Path, mode: u32) -> Result<()> {
    Ok(fs::set_permissions(path, Permissions::from_mode(mode))?)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs root"]
async fn another_user_can_neither_read_nor_publish_even_through_sockets_that_were_left_open() -> Result<()> {
    let cluster = start().await?;
    let socket = cluster.socket(0)?;
    set_mode(&socket, 0o666)?;
    set_mode(&socket_beside(&socket), 0o666)?;
    let roots = cluster.clients[0].clone();

    as_nobody(&[ADMINS], async || {
        assert!(matches!(Client::connect(&socket).await, Err(Error::Denied(_))));
        // A publish has a connection of its own, which this user makes.
        assert!(roots.publish("smol", "1", model()).await.is_err());
        Ok(())
    })?;

    assert!(cluster.clients[0].models().await?.is_empty());
    as_nobody(&[ENGINES], async || Ok(roots.publish("smol", "1", model()).await.map(drop)?))
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs root"]
async fn an_engine_s_user_has_the_cache_and_only_an_administrator_has_the_cluster() -> Result<()> {
    let cluster = start().await?;
    cluster.clients[0].publish("smol", "1", model()).await?;
    let socket = cluster.socket(0)?;
    let administer = async || {
        let client = Client::connect(&socket).await?;
        client.cache("model")?.open("agent").await?.append(blocks(0..1, 100)).await?;
        client.weights("smol", "1").await?;
        client.status().await?;
        let nodes = [client.node()];
        Ok([
            client.partition(Partition::default()).await,
            client.alias("smol", "latest", None).await,
            client.declare("smol", "1", None, &nodes).await.map(drop),
            client.withdraw("smol", "1", &nodes).await.map(drop),
            client.switch_policy("sessions", false).await.map(drop),
            client.delete_version("smol", "1").await,
        ])
    };

    let as_engine = as_nobody(&[ENGINES], administer)?;
    assert!(as_engine.iter().all(|outcome| matches!(outcome, Err(Error::Denied(_)))), "{as_engine:?}");

    let as_admin = as_nobody(&[ENGINES, ADMINS], administer)?;
    assert!(as_admin.iter().all(Result::is_ok), "{as_admin:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs root"]
async fn an_engine_does_not_trust_a_default_directory_that_a_stranger_made() -> Result<()> {
    let cluster = start().await?;
    let dir = cluster.dir().join(format!("tensorkeel-{NOBODY}"));
    fs::create_dir(&dir)?;
    set_mode(&dir, 0o755)?;
    symlink(cluster.socket(0)?, dir.join("node.sock"))?;
    let connect =
        || as_nobody(&[ENGINES], async || Ok(Client::connect(dir.join("node.sock")).await.map(drop)));

    chown(&dir, Some(NOBODY - 1), None)?;
    assert!(matches!(connect()?, Err(Error::Denied(_))));

    chown(&dir, Some(NOBODY), None)?;
    Ok(connect()??)
}

#[tokio::test]
async fn the_node_s_own_user_administers_only_by_a_setting_or_a_group() -> Result<()> {
    let own_group = format!("--admin-group={}", rustix::process::getegid().as_raw());
    for (node_args, may_administer) in
        [(vec![], false), (vec![own_group], true), (vec!["--admin-own-user".into()], true)]
    {
        let node_env = vec![("TENSORKEEL_ADMIN_OWN_USER".into(), "false".into())];
        let cluster = Fixture::with(ClusterOptions { node_args, node_env, ..options(1) }).await?;
        cluster.caches[0].open("agent").await?.append(blocks(0..1, 100)).await?;

        let outcomes = [
            cluster.clients[0].erase_tenant("acme").await.map(drop),
            cluster.clients[0].requests("", None).await.map(drop),
        ];

        let is_expected =
            |it: &_| if may_administer { matches!(it, Ok(())) } else { matches!(it, Err(Error::Denied(_))) };
        assert!(outcomes.iter().all(is_expected), "{outcomes:?}");
    }
    Ok(())
}

#[tokio::test]
async fn saved_weights_and_the_lock_are_closed_to_other_users_also_where_they_were_open() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    cluster.clients[0].publish("smol", "1", model()).await?;
    let dir = cluster.data_dir(0)?;
    let paths = ["weights-1", "lock"].map(|name| dir.join(name));
    let modes = || paths.each_ref().map(|path| path.metadata().unwrap().permissions().mode() & 0o777);
    assert_eq!(modes(), [0o700, 0o600]);

    paths.iter().try_for_each(|path| set_mode(path, 0o755))?;
    cluster.restart(0, tensorkeel_cluster::Disk::Same).await?;

    assert_eq!(modes(), [0o700, 0o600]);
    Ok(())
}
