#!/usr/bin/env python3
"""Replay `estuary` while an eighth of its hosts retire at once, and print each second's waits.

It is the last part of `estuary-turnover` by itself, at any size. Each host has its usual load, and one in
nine owns shards. Arguments that it does not know go to `tensorkeel bench`.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from estuary import estuary

PHASES = "lag", "queue", "open", "resolve", "append", "retry", "recompute"
FIGURES = "tail_ms", "p50_ms", "failed_turns", "miss_ratio", "wrong_blocks", "takeovers", "messages_per_turn"
CORES = "cpu_cores", "replayer_cpu_cores"


def write_trace(path: Path, args: argparse.Namespace) -> None:
    rng = random.Random(args.seed)
    trace = estuary(rng, args.load, hosts=args.hosts, seconds=args.seconds)
    for host in rng.sample(range(args.hosts), round(args.hosts * args.share)):
        trace.fault(args.at, "retire", {"host": host}, args.away)
    if args.by_keys:
        trace.forget_sessions()
    trace.header["ranks"] = args.ranks
    if not args.drives:
        trace.header["host_disk_bytes"] = None
    with path.open("w") as out:
        trace.write("turnover", out)


def busy_seconds() -> float:
    """The processor time that this whole machine has spent."""
    user, nice, system, _, _, hard, soft = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + hard + soft) / os.sysconf("SC_CLK_TCK")


def show(turns: list[dict[str, Any]]) -> None:
    """A row for each second: its median wait, and the mean wait of its slowest 1% with their phases."""
    seconds = defaultdict(list)
    for turn in sorted(turns, key=lambda turn: -turn["wait_ms"]):
        seconds[int(turn["t"])].append(turn)
    print("second missed median tail", *PHASES)
    for second, due in sorted(seconds.items()):
        slowest = due[: len(due) // 100 + 1]
        means = (statistics.mean(turn[f"{name}_ms"] for turn in slowest) for name in ("wait", *PHASES))
        missed, median = sum(turn["missed"] for turn in due), due[len(due) // 2]["wait_ms"]
        print(second, missed, *(round(figure) for figure in (median, *means)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=Path(__file__).parent.parent / "target/release/tensorkeel")
    parser.add_argument("--hosts", type=int, default=1152)
    parser.add_argument("--load", type=float, default=1, help="multiplies the arrival rate")
    parser.add_argument("--seconds", type=int, default=25)
    parser.add_argument("--at", type=int, default=4, help="the second in which the hosts retire")
    parser.add_argument("--away", type=int, default=15, help="the seconds until new hosts take their places")
    parser.add_argument("--drives", action="store_true", help="gives each host `estuary`'s cache disk")
    parser.add_argument("--share", type=float, default=1 / 8, help="of the hosts that retire")
    parser.add_argument(
        "--by-keys", action="store_true", help="every turn becomes a request without a session"
    )
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    args, others = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        trace, turns = Path(folder, "trace.jsonl"), Path(folder, "turns.jsonl")
        write_trace(trace, args)
        seats = f"--node-arg=--max-owners={args.hosts // 9}"
        command = [args.binary, "bench", trace, "--json", "--turns-file", turns, seats, *others]
        bench, cores = subprocess.Popen(command, stdout=subprocess.PIPE), []
        while bench.returncode is None:
            began, before = time.monotonic(), busy_seconds()
            try:
                output = bench.communicate(timeout=1)[0]
            except subprocess.TimeoutExpired:
                cores.append(round((busy_seconds() - before) / (time.monotonic() - began)))
        report = json.loads(output)
        show([json.loads(line) for line in turns.open()])
    print("The machine's busy cores in each second, from the cluster's start:", *cores)
    print(json.dumps({name: report[name] for name in FIGURES + CORES}), *report["incidents"][:3])


if __name__ == "__main__":
    main()
