#!/usr/bin/env python3
"""Replay the same traces on the peers, on bench/BASELINE and on this checkout, and draw wait against load.

Contenders take turns on each trace, so that a machine that drifts hurts all alike. One that is overloaded is
not tried at higher loads. Every run is kept in runs.jsonl, and a comparison that was interrupted
goes on from there.
"""

import argparse
import json
import os
import platform
import signal
import subprocess
import sys
from pathlib import Path

from contenders import CONTENDERS, PEERS, ROOT, output_of
from results import Results


def machine():
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    model = next((line.partition(":")[2].strip() for line in lines if line.startswith("model name")), "")
    memory_gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    cores = len(os.sched_getaffinity(0))
    return f"{cores} cores ({model or platform.machine()}), {memory_gib:.0f} GiB, Linux {platform.release()}"


def trace_for(workload, load, seed, out):
    trace = out / f"{workload}-load{load:g}-seed{seed}.jsonl"
    generate = [sys.executable, ROOT / "bench/generate.py", workload, f"--load={load}", f"--seed={seed}"]
    if not trace.exists():
        trace.write_text(output_of(*generate) + "\n")
    return trace


def run(contender, args, results, *, load, seed, verify_all=False):
    which = dict(
        contender=contender.name, version=contender.version, load=load, seed=seed, verify_all=verify_all
    )
    if results.has(which) and not contender.version.endswith("-dirty"):
        return
    trace = trace_for(args.workload, load, seed, args.out)
    log = trace.with_suffix(f".{contender.name}.log")
    report = contender.replay(trace, log, *(["--verify", "all"] if verify_all else []))
    results.add(which | {"machine": machine(), "report": report})
    outcome = report.get("error") or f"tail_ms {report['tail_ms']}, p50_ms {report['p50_ms']}"
    print(f"{contender.name}, load {load:g}, seed {seed}: {outcome}", file=sys.stderr)


def compare(args):
    contenders = [CONTENDERS[name]() for name in args.contenders]
    results = Results(
        args.out / "runs.jsonl", {contender.name: contender.version for contender in contenders}
    )
    for contender in contenders:
        if contender.name == "head":
            run(contender, args, results, load=1.0, seed=args.seeds[0], verify_all=True)
    for load in sorted(args.loads):
        for seed in args.seeds:
            for contender in contenders:
                run(contender, args, results, load=load, seed=seed)
        contenders = [each for each in contenders if not results.point(each.name, load).overloaded]
    return results


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--workload", default="turns", help="the peers can replay turns and coding")
    parser.add_argument("--loads", type=float, nargs="+", default=[0.5, 1, 1.5, 2, 3, 4, 6, 8])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument(
        "--contenders", nargs="+", choices=CONTENDERS, default=["mooncake", "redis", "baseline", "head"]
    )
    parser.add_argument("--out", type=Path, help="the folder for results (default: target/bench/WORKLOAD)")
    args = parser.parse_args()
    args.out = args.out or ROOT / "target/bench" / args.workload
    args.out.mkdir(parents=True, exist_ok=True)

    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # so that a replay is stopped too
    results = compare(args)
    table, plot = results.table(), args.out / "wait-against-load.svg"
    (args.out / "table.md").write_text(table)
    output_of(ROOT / "bench/install-peers")
    curves = json.dumps(results.curves())
    draw = [PEERS / "venv/bin/python", ROOT / "bench/plot.py", args.workload, plot]
    subprocess.run(draw, input=curves, text=True, check=True)
    print(f"{table}\nWait against load: {plot}")
    if results.wrong_blocks():
        sys.exit("error: a replay found wrong blocks")


if __name__ == "__main__":
    main()
