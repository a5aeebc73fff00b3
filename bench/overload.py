#!/usr/bin/env python3
"""Overload the nodes' processors for 12 s at several loads, and report and draw goodput against load.

The turns are Harbor's, on 25 hosts. The nodes share a few cores, and the replayer has the others.
A turn is good if it took at most 500 ms, missed nothing and was not shed.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

import generate

HOSTS = 25
ORDINARY_PER_S = 1030  # Harbor's rate for so many hosts
BEFORE_S, BURST_S, AFTER_S = 3, 12, 8
GOOD_MS = 500
STEP_S = 0.5  # of the search for the moment of recovery
NORMAL_SHARE = 0.99
LIMIT_S = 150  # for one replay


@dataclass
class Run:
    """One replay. Rates are of the turns that were due in the burst, for each second."""

    label: str
    by_keys: bool
    seed: int
    offered: float
    good: float = 0
    shed: float = 0
    failed_turns: int | None = None  # None if the replay gave no report
    takeovers: int | None = None
    normal_after_s: float | None = None  # from when on turns are prompt and not shed; None for never
    missing_after: float | None = None  # the share of later turns that miss a block
    shed_before: int = 0
    replayer_lag_ms: float | None = None


def write_trace(path: Path, offered: float, by_keys: bool, seed: int) -> None:
    """The same agents throughout. In the burst their clock runs faster."""
    load, trace = offered / ORDINARY_PER_S, generate.Trace(HOSTS, 64, 128 * generate.MIB)
    generate.add_agents(
        random.Random(seed),
        trace,
        seconds=BEFORE_S + BURST_S * load + AFTER_S,
        sessions=225 * HOSTS,
        mean_blocks=667,
        turns_per_s=ORDINARY_PER_S,
        mean_append=16,
        prompts=18,
        prompt_blocks=32,
    )
    for event in (event for event in trace.events if "t" in event):
        in_burst = min(max(event["t"] - BEFORE_S, 0), BURST_S * load)
        event["t"] = round(event["t"] - in_burst + in_burst / load, 6)
    if by_keys:
        trace.forget_sessions()
    with path.open("w") as out:
        trace.write("overload", out)


def nodes_of(replayer: int) -> list[Path]:
    nodes = []
    for children in Path(f"/proc/{replayer}/task").glob("*/children"):
        with suppress(OSError):
            processes = [Path("/proc", pid) for pid in children.read_text().split()]
            nodes += [it for it in processes if (it / "cmdline").read_bytes().split(b"\0")[1:2] == [b"node"]]
    return nodes


def replay(binary: str, trace: Path, turns: Path, node_cores: int) -> dict | None:
    """Gives the nodes the first cores of this process, and the replayer and etcd the others."""
    cores = sorted(os.sched_getaffinity(0))
    command = ["taskset", "--cpu-list", ",".join(map(str, cores[node_cores:])), binary, "bench", "--json"]
    with subprocess.Popen([*command, "--turns-file", turns, trace], stdout=subprocess.PIPE) as replayer:
        while len(nodes := nodes_of(replayer.pid)) < HOSTS and replayer.poll() is None:
            time.sleep(0.1)
        time.sleep(0.5)  # a thread that is just being started would escape
        for thread in (thread for node in nodes for thread in node.glob("task/*")):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores[:node_cores])
        try:
            output, _ = replayer.communicate(timeout=LIMIT_S)
        except subprocess.TimeoutExpired:
            replayer.kill()
            return None
    if output and replayer.returncode:
        raise SystemExit("the replay found wrong blocks")
    return json.loads(output) if output else None


def judge(run: Run, report: dict, turns: list[dict]) -> None:
    def is_served(turn: dict) -> bool:
        return turn["wait_ms"] - turn["recompute_ms"] <= GOOD_MS and not turn.get("shed")

    end = BEFORE_S + BURST_S
    burst = [turn for turn in turns if BEFORE_S <= turn["t"] < end]
    run.offered = round(len(burst) / BURST_S)
    run.good = round(sum(is_served(turn) and not turn["missed"] for turn in burst) / BURST_S)
    run.shed = round(sum(turn.get("shed", False) for turn in burst) / BURST_S)
    run.shed_before = sum(turn.get("shed", False) for turn in turns if turn["t"] < BEFORE_S - 1)
    run.failed_turns, run.takeovers = report["failed_turns"], report["takeovers"]
    run.replayer_lag_ms = report["replayer_lag_ms"]

    steps: list[list[dict]] = [[] for _ in range(round(AFTER_S / STEP_S))]
    for turn in (turn for turn in turns if end <= turn["t"] < end + AFTER_S):
        steps[int((turn["t"] - end) / STEP_S)].append(turn)
    normal = []
    while steps and sum(map(is_served, steps[-1])) >= NORMAL_SHARE * len(steps[-1]):
        normal += steps.pop()
    if normal:
        run.normal_after_s = len(steps) * STEP_S
        run.missing_after = round(sum(turn["missed"] > 0 for turn in normal) / len(normal), 3)


def measure(run: Run, binary: str, node_cores: int, turns_file: Path | None) -> Run:
    with tempfile.TemporaryDirectory() as folder:
        trace, turns = Path(folder, "trace"), turns_file or Path(folder, "turns")
        write_trace(trace, run.offered, run.by_keys, run.seed)
        if report := replay(binary, trace, turns, node_cores):
            with turns.open() as lines:
                judge(run, report, [json.loads(line) for line in lines])
    return run


def draw(runs: list[Run], path: Path) -> None:
    from matplotlib import pyplot

    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "goodput"})
    figure, panels = pyplot.subplots(1, 2, figsize=(10, 4), layout="constrained")
    for axes, by_keys in zip(panels, (True, False), strict=True):
        for label in dict.fromkeys(run.label for run in runs):
            points = [(run.offered, run.good) for run in runs if (run.label, run.by_keys) == (label, by_keys)]
            if points:
                axes.plot(*zip(*sorted(points), strict=True), marker="o", label=label)
                axes.legend(frameon=False)
        axes.set(title="by keys" if by_keys else "with sessions", xlim=(0, None), ylim=(0, None))
        axes.set(xlabel="turns offered a second", ylabel="good turns a second")
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(alpha=0.3)
    figure.savefig(path, metadata={"Date": None})


def main() -> None:
    def numbers(text: str) -> list[int]:
        return [int(number) for number in text.split(",") if number]

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/tensorkeel")
    parser.add_argument("--label", default="tensorkeel", help="names this build's curves")
    parser.add_argument("--node-cores", type=int, default=2, help="how many cores all nodes share")
    rates = "turns a second in the burst, one run for each"
    parser.add_argument("--by-keys", type=numbers, default="2500,3500,4500,10500", help=rates)
    parser.add_argument("--sessions", type=numbers, default="6000,9000,12000,27000", help=rates)
    parser.add_argument("--seeds", type=numbers, default="1")
    parser.add_argument("--results", type=Path, help="adds the runs to this file, and draws all that it has")
    parser.add_argument("--turns-file", type=Path, help="keeps the turns of the last run")
    parser.add_argument("--plot", type=Path, help="an SVG file to draw")
    args = parser.parse_args()
    if not 0 < args.node_cores < len(os.sched_getaffinity(0)):
        parser.error("both the nodes and the replayer need a core")

    earlier = args.results.read_text().splitlines() if args.results and args.results.exists() else []
    runs = [Run(**json.loads(line)) for line in earlier]
    points = [(True, rate) for rate in args.by_keys] + [(False, rate) for rate in args.sessions]
    for seed in args.seeds:
        for by_keys, offered in points:
            run = Run(args.label, by_keys, seed, offered)
            runs.append(measure(run, args.binary, args.node_cores, args.turns_file))
            print(json.dumps(asdict(run)), flush=True)
            if args.results:
                args.results.write_text("".join(json.dumps(asdict(run)) + "\n" for run in runs))
    if args.plot:
        draw(runs, args.plot)


if __name__ == "__main__":
    main()
