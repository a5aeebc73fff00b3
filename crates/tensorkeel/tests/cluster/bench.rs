//! The replayer on real processes: that it follows the rules, and that it cannot be fooled.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde_json::{Value, json};
use tensorkeel_bench::{Bench, BenchError, Options, Part, Report, Routing, Share, Trace, Verify};
use tensorkeel_cluster::{ClusterOptions, LocalCluster};
use tokio::net::TcpListener;

use crate::command::BINARY;

const BLOCK_BYTES: usize = 64 << 10;

#[test]
fn forks_cuts_and_frees_that_are_all_due_at_once_keep_their_order() {
    let mut events = vec![json!({"op": "turn", "session": 0, "host": 0, "append": 4})];
    for child in 1..=20 {
        // The fork needs the blocks that the turn before it appends, and the turn after it cuts them.
        let from = json!({"session": 0, "blocks": 6});
        events.extend([
            json!({"t": 0, "op": "turn", "session": 0, "host": child % 2, "append": 3, "keep": 4}),
            json!({"t": 0, "op": "turn", "session": child, "host": 2, "append": 1, "from": from}),
            json!({"t": 0, "op": "turn", "session": child, "host": "home", "append": 1}),
        ]);
    }
    events.push(json!({"t": 0, "op": "free", "session": 0}));

    let (report, turns) = replay(3, &events);

    let figures =
        ["turns", "failed_turns", "wrong_blocks", "missed_blocks", "live_blocks"].map(|name| &report[name]);
    assert_eq!(figures, [60, 0, 0, 0, 40], "{report}");
    assert_eq!(report["appended_bytes"], (4 + 20 * 5) * BLOCK_BYTES);
    assert!(turns.iter().filter(|turn| turn["session"] != 0).all(|turn| turn["host"] == 2));
    let probed =
        |session| turns.iter().filter(move |turn| turn["session"] == session).map(|turn| &turn["probed"]);
    assert!(probed(20).eq([2, 1]), "the prompt's first blocks are new to a host only once");
}

#[test]
fn a_request_misses_only_keys_that_had_a_second_to_be_stored() {
    let request = |t, host, keys: &[u64]| json!({"t": t, "op": "request", "host": host, "keys": keys});
    let (report, turns) = replay(
        3,
        &[
            json!({"op": "request", "host": 0, "keys": [1, 2, 3]}),
            request(0.0, 1, &[1, 2, 4, 5]),
            // All that follows an absent key is missed, though it is stored.
            request(0.1, 2, &[1, 6, 3, 4]),
            request(1.2, 2, &[7, 4, 5, 6]),
        ],
    );

    let column = |name| turns.iter().map(|turn| turn[name].as_u64().unwrap()).collect::<Vec<_>>();
    assert_eq!([column("found"), column("expected"), column("missed")], [[2, 1, 0], [2, 2, 3], [0, 1, 3]]);
    assert_eq!([&report["failed_turns"], &report["wrong_blocks"]], [0, 0], "{report}");
}

#[test]
fn requests_probe_only_what_is_new_to_their_host_and_are_redirected_by_their_route() {
    let request = |t, host, keys| json!({"t": t, "op": "request", "host": host, "route": 7, "keys": keys});
    let (report, turns) = replay(
        4,
        &[
            request(json!(null), 0, json!([[100, 40]])),
            request(json!(0), 0, json!([[100, 40], [500, 3]])),
            request(json!(0), 2, json!([[100, 30], 900])),
            json!({"t": 0, "op": "fault", "kind": "kill", "target": {"host": 1}, "for": 60}),
            request(json!(2), 1, json!([[100, 5]])),
        ],
    );

    let column = |name| turns.iter().map(|turn| turn[name].as_u64().unwrap()).collect::<Vec<_>>();
    let columns = ["host", "found", "probed", "never_held"].map(column);
    assert_eq!(columns, [[0, 2, 3], [40, 30, 5], [0, 30, 5], [0, 30, 5]], "{report}");
    let figures = ["wrong_blocks", "live_blocks", "appended_bytes"].map(|name| &report[name]);
    assert_eq!(figures, [0, 44, 44 * BLOCK_BYTES], "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn verifying_all_finds_one_flipped_bit_in_a_block_that_was_put() {
    let request = |t| json!({"t": t, "op": "request", "host": 0, "keys": [[0, 20]]});
    let (bench, cluster) = set_up(&trace(1, &[request(json!(null)), request(json!(0))])).await;

    flip_a_bit(&cluster);

    assert_eq!(bench.run().await.unwrap().wrong_blocks, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_picker_spreads_what_the_trace_sends_to_one_host() {
    let turn = |t, session| json!({"t": t, "op": "turn", "session": session, "host": 0, "append": 4});
    let mut events = Vec::from_iter((0..6).map(|session| turn(json!(null), session)));
    events.extend((0..6).map(|session| turn(json!(0.2), session)));
    events.push(json!({"t": 0.2, "op": "request", "host": 0, "keys": [[0, 4]]}));
    let routing = Routing::Picker { hint: Duration::from_millis(100) };
    let (bench, _cluster) = set_up_with(&trace(3, &events), routing, &[]).await;

    let Report { router, hint_ms, waits, wrong_blocks, .. } = bench.run().await.unwrap();

    assert_eq!((router, hint_ms, wrong_blocks, waits.failed_turns), ("picker", 100, 0, 0));
    assert!(waits.trace_load_skew == Some(3.0) && waits.load_skew < Some(3.0), "{waits:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn several_ranks_put_fork_and_move() {
    let request = |t| json!({"t": t, "op": "request", "host": 0, "keys": [[0, 20]]});
    let events = [
        request(json!(null)),
        request(json!(0)),
        json!({"t": 0, "op": "turn", "session": 0, "host": 1, "append": 8}),
        json!({"t": 0, "op": "turn", "session": 1, "host": 2, "append": 1, "from": {"session": 0, "blocks": 6}}),
        json!({"t": 0, "op": "turn", "session": 1, "host": 1, "append": 1}),
    ];
    let (bench, _cluster) = set_up(&trace(3, &events).replacen('{', r#"{"ranks":4,"#, 1)).await;

    let report = bench.run().await.unwrap();
    assert_eq!((report.ranks, report.waits.failed_turns, report.waits.missed_blocks), (4, 0, 0), "{report}");
    assert_eq!(report.wrong_blocks, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn hosts_get_the_traces_disks_and_taking_more_is_an_incident() {
    let disks = r#"{"host_disk_bytes":16777216,"disk_bytes_per_s":5000000,"contents":"bf16","#;
    let turn = json!({"t": 0, "op": "turn", "session": 0, "host": 0, "append": 1});
    let (bench, cluster) = set_up(&trace(2, &[turn]).replacen('{', disks, 1)).await;
    let flags = fs::read_to_string(format!("/proc/{}/cmdline", cluster.pid(0).unwrap())).unwrap();
    assert!(flags.contains("--cache-disk=16777216\0--cache-disk-rate=5000000\0"), "{flags}");
    let cache = cluster.data_dir(1).unwrap().join("cache");
    fs::create_dir_all(&cache).and_then(|()| fs::write(cache.join("excess"), vec![1; 17 << 20])).unwrap();

    let report = bench.run().await.unwrap();

    assert!(matches!(&report.incidents[..], [only] if only.starts_with("host 1 has")), "{report}");
    assert_eq!(report.wrong_blocks, 0);
}

#[test]
fn turns_outlive_each_kind_of_fault_and_go_elsewhere_only_after_a_second() {
    for kind in ["kill", "wipe", "pause", "isolate"] {
        let turn =
            |t, session, host| json!({"t": t, "op": "turn", "session": session, "host": host, "append": 2});
        let (report, turns) = replay(
            4,
            &[
                json!({"op": "turn", "session": 6, "host": 1, "append": 5}),
                json!({"op": "turn", "session": 7, "host": 3, "append": 5}),
                json!({"t": 0, "op": "fault", "kind": kind, "target": {"host": 1}, "for": 60}),
                turn(0.9, 6, 1),
                turn(0.9, 7, 3),
                turn(1.0, 6, 1),
            ],
        );

        assert_eq!([&report["failed_turns"], &report["wrong_blocks"]], [0, 0], "{kind}: {report}");
        assert_eq!(report["groups"]["stranded_shards"], 0, "{kind}: {report}");
        let of = |session| turns.iter().filter(move |turn| turn["session"] == session);
        assert!(of(7).all(|turn| turn["bystander"] == true && turn["host"] == 3 && turn["missed"] == 0));
        // On a busy machine the fault may hit late, and a turn then rightly finishes on host 1.
        for turn in of(6).filter(|turn| turn["host"] != 1) {
            assert!(turn["host"] == 2 && turn["bystander"] == false, "{kind}: {turn}");
            assert!(turn["t"].as_f64().unwrap() * 1e3 + turn["wait_ms"].as_f64().unwrap() >= 1e3);
        }
    }
}

#[test]
fn the_command_fails_when_single_bytes_rot_in_a_node() {
    let turn = |n: u32| json!({"t": f64::from(n) / 50.0, "op": "turn", "session": 0, "host": 0, "append": 1});
    let dir = tempfile::tempdir().unwrap();
    let mut bench = start(dir.path(), 1, &(0..150).map(turn).collect::<Vec<_>>());

    while bench.try_wait().unwrap().is_none() {
        for arena in children(bench.id()).into_iter().filter_map(arena_of) {
            // Memory that holds no block is overwritten before it is used, so only stored blocks suffer.
            (0..256).for_each(|block| _ = arena.write_at(&[0], (block * BLOCK_BYTES + 12_345) as u64));
        }
        std::thread::sleep(Duration::from_millis(2));
    }

    let output = bench.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success() && report["wrong_blocks"].as_u64() > Some(0), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn verifying_all_finds_one_flipped_bit_in_a_block_that_was_read_before() {
    let setup = json!({"op": "turn", "session": 0, "host": 0, "append": 20});
    let text = trace(1, &[setup, json!({"t": 0, "op": "turn", "session": 0, "host": 0, "append": 1})]);
    let (bench, cluster) = set_up(&text).await;

    flip_a_bit(&cluster);

    assert_eq!(bench.run().await.unwrap().wrong_blocks, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn verifying_all_finds_every_wrong_block_of_an_answer_that_takes_several_batches() {
    const BLOCKS: usize = 150;
    let setup = json!({"op": "turn", "session": 0, "host": 0, "append": BLOCKS});
    let text = trace(1, &[setup, json!({"t": 0, "op": "turn", "session": 0, "host": 0, "append": 1})]);
    let (bench, cluster) = set_up(&text).await;

    let arena = arena_of(cluster.pid(0).unwrap()).unwrap();
    let mut bytes = fs::read(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&arena))).unwrap();
    // One bit in each stretch of a block's length, so one in every block wherever it lies.
    bytes.iter_mut().skip(777).step_by(BLOCK_BYTES).for_each(|byte| *byte ^= 1);
    arena.write_all_at(&bytes, 0).unwrap();

    let report = bench.run().await.unwrap();
    assert_eq!(report.wrong_blocks, BLOCKS as u64, "{}", json!(report));
}

#[test]
fn a_load_waits_for_its_publish_passes_over_a_paused_host_and_makes_room_by_unloading() {
    let publish = |t, version| json!({"t": t, "op": "publish", "model": "m", "version": version, "host": 0, "shards": 10, "shard_bytes": 1_000_000});
    let on = |t, op, version, hosts: &[usize]| json!({"t": t, "op": op, "model": "m", "version": version, "hosts": hosts});
    let (report, _) = replay(
        5,
        &[
            json!({"t": 0.0, "op": "fault", "kind": "pause", "target": {"host": 4}, "for": 600}),
            publish(0.1, "1"),
            publish(0.1, "2"),
            on(0.1, "load", "1", &[2, 3, 4]),
            on(0.1, "load", "2", &[1]),
            on(0.2, "unload", "1", &[2]),
            on(0.2, "load", "2", &[2]),
        ],
    );

    let rollouts = report["rollouts"].as_array().unwrap();
    assert_eq!(rollouts.len(), 3, "{report}");
    assert!(rollouts.iter().all(|it| it["hosts"].as_u64() >= Some(1) && it["failed_hosts"] == 0), "{report}");
    assert_eq!(report["wrong_blocks"], 0);
}

#[test]
fn writers_publish_a_delta_of_which_each_host_takes_a_part() {
    let publish = |version| json!({"op": "publish", "model": "m", "version": version, "host": 0, "writers": [0, 1], "shards": 4, "shard_bytes": 100_000});
    let load = |t, version| json!({"t": t, "op": "load", "model": "m", "version": version, "hosts": [1, 2], "parts": 2});
    let mut step = publish("2");
    (step["t"], step["base"], step["changed"]) = (json!(0), json!("1"), json!(0.02));

    let (report, _) = replay(3, &[publish("1"), load(json!(null), "1"), step, load(json!(0), "2")]);

    let rollout = &report["rollouts"][0];
    assert!(rollout["hosts"] == 2 && rollout["since_publish_seconds"].is_f64(), "{report}");
    assert!((11_000..13_000).contains(&rollout["publish_sent_bytes"].as_u64().unwrap()), "{report}");
    assert_eq!(report["wrong_blocks"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_a_loaded_shard_is_mended_by_the_clients_own_check() {
    let publish = json!({"op": "publish", "model": "m", "version": "1", "host": 0, "shards": 1, "shard_bytes": 1 << 20});
    let load = |t| json!({"t": t, "op": "load", "model": "m", "version": "1", "hosts": [0]});
    let (bench, cluster) = set_up(&trace(2, &[publish, load(json!(null)), load(json!(0))])).await;

    flip_a_bit(&cluster);

    let report = bench.run().await.unwrap();
    assert_eq!((report.wrong_blocks, report.rollouts[0].hosts), (0, 1), "{report}");
    assert_eq!(cluster.connect(0).await.unwrap().status().await.unwrap().damaged_chunks, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_block_is_wrong_and_is_missed_unless_the_engine_holds_it() {
    let turn = |t, append, held| json!({"t": t, "op": "turn", "session": 0, "host": 0, "append": append, "held": held});
    let request = |t, _, held| json!({"t": t, "op": "request", "host": 0, "keys": [[0, 20]], "held": held});
    for event in [turn, request] {
        for (held, missed) in [(0, 20), (20, 0)] {
            let text = trace(1, &[event(json!(null), 20, 0), event(json!(0), 0, held)]);
            let (bench, cluster) = set_up(&text.replacen('{', r#"{"ranks":2,"#, 1)).await;

            flip_a_bit(&cluster);

            let report = bench.run().await.unwrap();
            assert_eq!((report.wrong_blocks, report.waits.missed_blocks), (1, missed), "{text}{report}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_breakdown_names_the_source_and_the_owner_that_a_turn_waited_for() {
    let turn = |t, host| json!({"t": t, "op": "turn", "session": 0, "host": host, "append": 100});
    let text = trace(3, &[turn(json!(null), 2), turn(json!(0), 1)]);
    let (bench, _cluster) = set_up_with(&text, Routing::Trace, &["--spare-copies=never"]).await;

    let report = json!(bench.run().await.unwrap());

    let breakdown = &report["breakdown"];
    let waits = breakdown["waited_for"].as_array().unwrap();
    assert!(waits.iter().any(|it| it["cause"] == "source" && it["node"] == "host-2"), "{breakdown}");
    assert!(waits.iter().any(|it| it["cause"] == "owner" && it["node"].is_string()), "{breakdown}");
    assert!(
        waits.iter().filter_map(|it| it["ms"].as_f64()).sum::<f64>() <= report["tail_ms"].as_f64().unwrap()
    );
    let by_kind = breakdown["messages_per_turn"].as_object().unwrap();
    assert!(by_kind.contains_key("Fetch::Describe") && breakdown["connections_per_s"].as_f64() > Some(0.0));
    assert_eq!(breakdown["last_host"]["node"], "host-1");
}

#[test]
fn held_blocks_are_found_but_not_probed() {
    let turn =
        |t, host, held| json!({"t": t, "op": "turn", "session": 0, "host": host, "append": 10, "held": held});
    let (_, turns) = replay(2, &[turn(json!(null), 0, 0), turn(json!(0), 1, 6), turn(json!(0.01), 0, 99)]);

    let column = |name| turns.iter().map(|turn| turn[name].as_u64().unwrap()).collect::<Vec<_>>();
    assert_eq!(["found", "probed"].map(column), [[10, 20], [4, 0]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_gets_its_own_processors_and_chunks_of_a_real_hosts_length() {
    let turn = json!({"op": "turn", "session": 0, "host": 0, "append": 64});
    let text = trace(1, &[turn]).replacen('{', r#"{"host_cores":1,"real_block_bytes":2097152,"#, 1);
    let (_bench, cluster) = set_up(&text).await;

    let (pid, own) =
        (cluster.pid(0).unwrap(), format!("Cpus_allowed_list:\t{}\n", cluster.host_cores()[0].0[0]));
    let statuses = |pid| {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok())
    };
    assert!(statuses(pid).all(|status| status.contains(&own)));
    assert!(statuses(std::process::id()).any(|status| status.contains("engines") && status.contains(&own)));
    assert!(fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap().contains("--processors=1\0"));
    assert_eq!(cluster.connect(0).await.unwrap().status().await.unwrap().chunks, 4);

    let greedy = Trace::read(text.replace(r#""host_cores":1"#, r#""host_cores":9999"#).as_bytes()).unwrap();
    assert!(greedy.cluster_options().unwrap_err().to_string().contains("need 9999 processors"));
}

async fn set_up(text: &str) -> (Bench, Arc<LocalCluster>) {
    set_up_with(text, Routing::Trace, &[]).await
}

async fn set_up_with(text: &str, routing: Routing, flags: &[&str]) -> (Bench, Arc<LocalCluster>) {
    let trace = Trace::read(text.as_bytes()).unwrap();
    let mut shape = ClusterOptions {
        binary: Some(BINARY.into()),
        metadata_members: 1,
        ..trace.cluster_options().unwrap()
    };
    shape.node_args.extend(flags.iter().map(|flag| flag.to_string()));
    let cluster = Arc::new(LocalCluster::start(shape).await.unwrap());
    let options = Options { verify: Verify::All, routing, ..Options::default() };
    (Bench::set_up(trace, cluster.clone(), options).await.unwrap(), cluster)
}

/// In the first thing that host 0 stored, where no probe looks.
fn flip_a_bit(cluster: &LocalCluster) {
    let arena = arena_of(cluster.pid(0).unwrap()).unwrap();
    let bytes = fs::read(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&arena))).unwrap();
    let at = bytes.iter().position(|&byte| byte != 0).unwrap() + 777;
    arena.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_turn_needs_the_last_turns_state_and_pays_for_its_whole_context_without_it() {
    let turn =
        |t, host, keep| json!({"t": t, "op": "turn", "session": 0, "host": host, "keep": keep, "append": 3});
    let kill = json!({"t": 0, "op": "fault", "kind": "kill", "target": {"host": 1}, "for": 600});
    // Host 0 keeps the first block. The second, and the state after it, die with host 1.
    let events =
        [turn(json!(null), 0, 0), turn(json!(null), 1, 1), kill, turn(json!(2), 0, 2), turn(json!(2), 2, 3)];
    let (bench, _cluster) = set_up(&trace(4, &events).replacen('{', r#"{"state_blocks":2,"#, 1)).await;

    let report = bench.run().await.unwrap();

    assert_eq!((report.waits.missed_blocks, report.waits.hit_ratio), (4, Some(5.0 / 9.0)), "{report}");
    assert_eq!((report.wrong_blocks, report.waits.failed_turns, report.live_blocks), (0, 0, 6), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn turns_go_on_while_a_host_is_replaced_or_retired() {
    for kind in ["replace", "retire"] {
        let turn = |t, host| json!({"t": t, "op": "turn", "session": 0, "host": host, "append": 2});
        let fault = json!({"t": 0, "op": "fault", "kind": kind, "target": {"host": 3}, "for": 0});
        let (bench, cluster) = set_up(&trace(4, &[turn(json!(null), 0), fault, turn(json!(3), 3)])).await;
        let old = cluster.pid(3).unwrap();

        let report = bench.run().await.unwrap();

        assert_eq!(
            (report.wrong_blocks, report.waits.failed_turns, report.waits.missed_blocks),
            (0, 0, 0),
            "{report}"
        );
        assert_ne!(cluster.pid(3).ok(), Some(old));
        assert!(report.incidents.is_empty() && report.messages_per_turn > Some(0.0), "{report}");
    }
}

fn trace(hosts: usize, events: &[Value]) -> String {
    let header = json!({"trace": 1, "name": "test", "hosts": hosts, "block_bytes": BLOCK_BYTES, "host_memory_bytes": 16 << 20});
    [header].iter().chain(events).map(|line| format!("{line}\n")).collect()
}

fn start(dir: &Path, hosts: usize, events: &[Value]) -> Child {
    fs::write(dir.join("trace"), trace(hosts, events)).unwrap();
    let mut command = Command::new(BINARY);
    command.arg("bench").arg(dir.join("trace")).arg("--json").arg("--turns-file").arg(dir.join("turns"));
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Gives the report and each turn's record.
fn replay(hosts: usize, events: &[Value]) -> (Value, Vec<Value>) {
    let dir = tempfile::tempdir().unwrap();
    let output = start(dir.path(), hosts, events).wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let turns = fs::read_to_string(dir.path().join("turns")).unwrap();
    let turns = turns.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    (serde_json::from_slice(&output.stdout).unwrap(), turns)
}

fn children(parent: u32) -> Vec<u32> {
    let is_child = |pid: &u32| {
        let status = fs::read_to_string(format!("/proc/{pid}/status"));
        status.is_ok_and(|status| status.contains(&format!("PPid:\t{parent}\n")))
    };
    let pids =
        fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter(is_child).collect()
}

fn arena_of(pid: u32) -> Option<File> {
    let is_arena = |target: std::path::PathBuf| target.to_string_lossy().contains("tensorkeel-arena");
    let mut descriptors = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten().map(|entry| entry.path());
    let arena = descriptors.find(|path| fs::read_link(path).is_ok_and(is_arena))?;
    File::options().read(true).write(true).open(arena).ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn shares_keep_a_sessions_order_across_hosts_and_merge_into_one_report() {
    let publish = json!({"op": "publish", "model": "m", "version": "1", "host": 0, "shards": 3, "shard_bytes": 100_000});
    let mut events = vec![publish, json!({"op": "turn", "session": 0, "host": 0, "append": 4})];
    for child in 1..=10 {
        let from = json!({"session": 0, "blocks": 6});
        events.extend([
            json!({"t": 0, "op": "turn", "session": 0, "host": child % 2, "append": 3, "keep": 4}),
            json!({"t": 0, "op": "turn", "session": child, "host": 2, "append": 1, "from": from}),
            json!({"t": 0, "op": "turn", "session": child, "host": child % 3, "append": 1}),
        ]);
    }
    events.push(json!({"t": 0, "op": "free", "session": 0}));
    events.push(json!({"t": 0, "op": "load", "model": "m", "version": "1", "hosts": [1, 2]}));

    let report = replay_in_shares(&[&events[..]; 3]).await;

    let waits = &report.waits;
    assert_eq!((waits.turns, waits.failed_turns, waits.missed_blocks), (30, 0, 0), "{report}");
    assert_eq!((report.wrong_blocks, report.live_blocks, report.rollouts[0].hosts), (0, 20, 2), "{report}");
    assert!(report.incidents.is_empty(), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn shares_find_each_others_keys() {
    let request = |t, host, keys| json!({"t": t, "op": "request", "host": host, "keys": keys});
    let events = [request(json!(null), 0, json!([[10, 8]])), request(json!(0), 1, json!([[10, 6], [50, 2]]))];

    let report = replay_in_shares(&[&events[..]; 2]).await;

    let waits = &report.waits;
    assert_eq!((waits.turns, waits.missed_blocks, waits.hit_ratio), (1, 0, Some(0.75)), "{report}");
    assert_eq!((report.wrong_blocks, report.appended_bytes), (0, 10 * BLOCK_BYTES as u64), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_share_notices_blocks_that_are_not_those_of_its_trace() {
    let turn = |t, host| json!({"t": t, "op": "turn", "session": 0, "host": host, "append": 2});
    // The hosts number the blocks differently, because they disagree about the length of an earlier turn.
    let events = |append| {
        [
            json!({"op": "turn", "session": 9, "host": 1, "append": append}),
            turn(json!(null), 0),
            turn(json!(0), 1),
        ]
    };

    let report = replay_in_shares(&[&events(1), &events(5)]).await;

    assert_eq!(report.wrong_blocks, 2, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_plays_several_hosts_with_ranks() {
    let turn = |t, host| json!({"t": t, "op": "turn", "session": 0, "host": host, "append": 20});
    let events = [turn(json!(null), 0), turn(json!(0), 1), turn(json!(0), 2), turn(json!(0), 3)];
    let text = trace(4, &events).replacen('{', r#"{"ranks":2,"#, 1);

    let report = merged(shares(&[&text, &text], 2).await);

    let waits = &report.waits;
    assert_eq!(
        (waits.turns, waits.failed_turns, waits.missed_blocks, report.wrong_blocks),
        (3, 0, 0, 0),
        "{report}"
    );
    assert!(report.incidents.is_empty() && report.breakdown.recorded == 1.0, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_set_up_that_fails_on_one_machine_ends_the_others() {
    let publish =
        json!({"op": "publish", "model": "m", "version": "", "host": 1, "shards": 1, "shard_bytes": 9});
    let text = trace(2, &[publish]);

    let errors = shares(&[&text, &text], 1).await.into_iter().map(|it| it.unwrap_err().to_string());

    let errors = Vec::from_iter(errors);
    assert!(
        errors[0].contains("failed on the machine of host 1") && errors[1].contains("set up host 1"),
        "{errors:?}"
    );
}

/// Replays on each host its share of the events that are given for it.
async fn replay_in_shares(events: &[&[Value]]) -> Report {
    let texts = Vec::from_iter(events.iter().map(|own| trace(events.len(), own)));
    merged(shares(&Vec::from_iter(&texts), 1).await)
}

fn merged(parts: Vec<Result<Part, BenchError>>) -> Report {
    let parts = Vec::from_iter(parts.into_iter().map(Result::unwrap));
    Report::merge(serde_json::from_slice(&serde_json::to_vec(&parts).unwrap()).unwrap(), None).unwrap()
}

/// Each machine has a trace, and so many consecutive hosts.
async fn shares(texts: &[&String], hosts_each: usize) -> Vec<Result<Part, BenchError>> {
    let traces = Vec::from_iter(texts.iter().map(|text| Trace::read(text.as_bytes()).unwrap()));
    let fitting = traces[0].cluster_options().unwrap();
    let shape = ClusterOptions { binary: Some(BINARY.into()), metadata_members: 1, ..fitting };
    let cluster = LocalCluster::start(shape).await.unwrap();
    let listeners = try_join_all(texts.iter().map(|_| TcpListener::bind("127.0.0.1:0"))).await.unwrap();
    let address = |host: usize| listeners[host / hosts_each].local_addr().unwrap().to_string();
    let (peers, names): (Vec<_>, Vec<_>) =
        (0..cluster.hosts()).map(|host| (address(host), cluster.name(host))).unzip();
    let replays = listeners.into_iter().enumerate().map(|(machine, listener)| {
        let own = (machine * hosts_each..).take(hosts_each);
        let share = Share {
            hosts: own.map(|host| (host, cluster.socket(host).unwrap())).collect(),
            cores: Vec::new(),
            peers: peers.clone(),
            names: names.clone(),
            listener,
            salt: 7,
            set_up_over: None,
            start: None,
            options: Options { verify: Verify::All, ..Options::default() },
        };
        share.replay(&traces[machine])
    });
    join_all(replays).await
}
