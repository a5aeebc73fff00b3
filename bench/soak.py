#!/usr/bin/env python3
"""Replay half of Harbor's load per host on 64 hosts, with a fault every 40 s, and watch what grows.

Faults strike only the first 16 hosts. The figures are means over the others, which never restart, and
are printed each minute. It fails if a block was wrong, a turn failed, a node crashed, etcd kept old
revisions, or a figure's median is higher in the last third of the run than in the middle third.
"""

import argparse
import base64
import json
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from generate import MIB, Trace, add_agents

HOSTS, STRUCK_HOSTS = 64, 16
MEAN_APPEND = 16
SAMPLE_SECONDS = 10
# The load itself wanders by a percent or two, and a count near zero by a unit.
TOLERANCE, SLACK = 1.03, 1
# etcd's records and history are measured exactly. How many pages they take wanders by ten, of 4 KiB each.
SLACK_OF = {"etcd_used_KiB": 40, "etcd_file_KiB": 40}
# Once a minute etcd drops what is older than a minute, and a fault can make it miss a turn.
MAX_HISTORY_SECONDS = 200
ETCD_FIGURES = {
    "etcd_keys": ("etcd_debugging_mvcc_keys_total", 1),
    "compacted": ("etcd_debugging_mvcc_compact_revision", 1),
    "revision": ("etcd_debugging_mvcc_current_revision", 1),
    "etcd_used_KiB": ("etcd_mvcc_db_total_size_in_use_in_bytes", 1024),
    "etcd_file_KiB": ("etcd_mvcc_db_total_size_in_bytes", 1024),
}


def write_trace(path, seconds, seed, young, disk_bytes):
    rng, trace = random.Random(seed), Trace(HOSTS, 64, 16 * MIB, host_disk_bytes=disk_bytes)
    sizes = dict(sessions=225 * HOSTS, mean_blocks=667, mean_append=MEAN_APPEND, prompts=18, prompt_blocks=32)
    add_agents(rng, trace, seconds=seconds, turns_per_s=20 * HOSTS, **sizes)
    for t in range(40, seconds - 30, 40):
        kind = rng.choice(["kill", "wipe", "pause", "isolate", "metadata"])
        target = "metadata" if kind == "metadata" else {"host": rng.randrange(STRUCK_HOSTS)}
        trace.fault(t, "pause" if kind == "metadata" else kind, target, rng.randint(3, 20))
    if not young:
        age(trace)
    with path.open("w") as out:
        trace.write("soak", out)


def age(trace):
    """Build set-up's sessions turn by turn, as those that replace them will be.

    A node's heap goes by chunks. One long append makes a quarter of the chunks that turns do, and the slowest
    sessions last for hours, so a cluster that starts young is still warming up when the soak ends.
    """
    unbuilt = [(turn, turn["append"]) for turn in trace.events if "from" in turn and "t" not in turn]
    for turn, blocks in unbuilt:
        turn["append"] = min(blocks, MEAN_APPEND)
    while unbuilt := [(turn, blocks - MEAN_APPEND) for turn, blocks in unbuilt if blocks > MEAN_APPEND]:
        for turn, blocks in unbuilt:
            trace.add(
                None, "turn", session=turn["session"], host=turn["host"], append=min(blocks, MEAN_APPEND)
            )


def survivors(folder):
    """The entry in /proc and the command line of each node that is never struck."""
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_text()
        except OSError:
            continue
        host = re.search(r"\0node\0--name\0host-(\d+)", command)
        if folder in command and host and int(host[1]) >= STRUCK_HOSTS:
            yield process, command


def read_node(binary, process, command):
    descriptors, memory = len(os.listdir(process / "fd")), (process / "status").read_text()
    socket = re.search(r"--socket\0([^\0]+)", command)[1]
    status = json.loads(subprocess.check_output([binary, "status", "--json", "--socket", socket]))
    return {
        "resident_KiB": int(re.search(r"RssAnon:\s*(\d+)", memory)[1]),
        "heap_KiB": status["heap_bytes"] / 1024,
        "shared_KiB": int(re.search(r"RssShmem:\s*(\d+)", memory)[1]),
        "chunks": status["chunks"],
        "copies": status["home_sessions"] + status["spare_sessions"],
        "entries": status["directory_entries"],
        "log_entries": status["log_entries"],
        "descriptors": descriptors,
    }


def ask_etcd(endpoint, path, request=None):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    body = None if request is None else json.dumps(request).encode()
    return direct.open(endpoint + path, body, timeout=30).read().decode()


def read_etcd(endpoint):
    everything = {"key": "AA==", "range_end": "AA==", "serializable": True}
    records = json.loads(ask_etcd(endpoint, "/v3/kv/range", everything))["kvs"]
    size = sum(len(base64.b64decode(record.get(part, ""))) for record in records for part in ("key", "value"))
    text = ask_etcd(endpoint, "/metrics")
    leases = json.loads(ask_etcd(endpoint, "/v3/lease/leases", {})).get("leases", [])
    return {"etcd_record_bytes": size, "etcd_leases": len(leases)} | {
        name: float(re.search(rf"^{metric} (\S+)", text, re.MULTILINE)[1]) / unit
        for name, (metric, unit) in ETCD_FIGURES.items()
    }


def sample(binary, folder):
    """Every figure, or None while the cluster is starting or ending."""
    nodes = list(survivors(folder))
    if len(nodes) < HOSTS - STRUCK_HOSTS:
        return None
    endpoint = re.search(r"--etcd-endpoints=([^,\0]+)", nodes[0][1])[1]
    try:
        return summary([read_node(binary, *node) for node in nodes], statistics.mean) | read_etcd(endpoint)
    except (OSError, subprocess.CalledProcessError):
        return None


def summary(samples, average=statistics.median):
    return {name: average(sample[name] for sample in samples) for name in samples[0]}


def show(label, figures):
    print(
        f"{label:>12}",
        *(f"{value:{len(name)}.{int(value < 100)}f}" for name, value in figures.items()),
        flush=True,
    )


def watch(bench, binary, folder):
    """The report, and the samples with their times."""
    began, samples, shown = time.monotonic(), [], 0
    while True:
        try:
            return bench.communicate(timeout=SAMPLE_SECONDS)[0], samples
        except subprocess.TimeoutExpired:
            figures, now = sample(binary, folder), time.monotonic()
        if figures and not samples:
            print(" " * 12, *figures)
        if figures:
            samples.append((now, figures))
        if figures and (minute := int(now - began) // 60) > shown:
            show(f"minute {(shown := minute)}", figures)


def growth(samples, seconds):
    """The figures that are higher in the last third of the timed part than in the one before."""
    end = samples[-1][0]
    last, middle, first = (
        summary([figures for at, figures in samples if (end - at) // (seconds / 3) == third])
        for third in range(3)
    )
    for label, figures in ("first third", first), ("middle third", middle), ("last third", last):
        show(label, figures)
    return [
        name
        for name in last
        if name not in ("compacted", "revision")
        and last[name] > max(middle[name] * TOLERANCE, middle[name] + SLACK_OF.get(name, SLACK))
    ]


def history_seconds(samples):
    """The longest that etcd was seen to go without compacting a revision away."""
    return max(
        (
            now - then
            for now, later in samples
            for then, earlier in samples
            if later["compacted"] < earlier["revision"]
        ),
        default=0,
    )


def leaks(samples, seconds):
    """What the samples show to be wrong."""
    found, history = [f"{name} grew" for name in growth(samples, seconds)], history_seconds(samples)
    print(f"etcd kept up to {history:.0f} s of history.")
    if history > MAX_HISTORY_SECONDS:
        found.append("etcd kept old revisions")
    return found


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=Path(__file__).parent.parent / "target/release/tensorkeel")
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    # --young shows the heap's warm-up: 4,197 to 5,686 KiB, against 5,771 to 6,057 without it
    # (journal/the-soak.md). Off because that looks like a leak. Turn it on only to study the warm-up.
    parser.add_argument(
        "--young", action="store_true", help="sets each session up in one append, to show warm-up"
    )
    # --disk also soaks the disk tier, where it found a heap that grew by 4.8%:
    # journal/bugs/soak-with-disks-grows.md. Off because nodes have no such tier by default. Turn it on after
    # a change to it.
    parser.add_argument("--disk", type=int, default=0, metavar="MIB", help="gives each host a cache disk")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        trace = Path(folder, "trace.jsonl")
        write_trace(trace, 60 * args.minutes, args.seed, args.young, args.disk * MIB)
        command = [args.binary, "bench", trace, "--json"]
        bench = subprocess.Popen(command, env=os.environ | {"TMPDIR": folder}, stdout=subprocess.PIPE)
        output, samples = watch(bench, args.binary, folder)
    if bench.returncode:
        sys.exit(f"{output.decode()}the replayer ended with status {bench.returncode}")
    report = json.loads(output)
    print(json.dumps(report))
    failures = leaks(samples, 60 * args.minutes) + report["incidents"]
    if report["failed_turns"]:
        failures.append(f"{report['failed_turns']} turns failed")
    if failures:
        sys.exit(", ".join(failures))
    print("Nothing grew.")


if __name__ == "__main__":
    main()
