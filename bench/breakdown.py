#!/usr/bin/env python3
"""Replay workloads, and print in Markdown where their time goes.

Each workload is one argument, with its generator's options: 'agents --by-keys'. Every run gets a row, and the
run with the median tail of each workload has its tables too. What follows `--` goes to `tensorkeel bench`.
"""

import argparse
import re
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

from generate import WORKLOADS

HERE = Path(__file__).parent
COLUMNS = {
    "`tail_ms`": r"slowest 1% +([\d.]+) ms",
    "limit": r"floor is ([\d.]+) ms",
    "`p50_ms`": r"p50 ([\d.]+)",
    "turns": r": ([\d,]+) turns in",
    "failed": r"failed +(\d+) turns",
    "missed blocks": r"missed +([\d,]+) blocks",
    "wrong blocks": r"wrong +(\d+) blocks",
    "messages a turn": r"and ([\d.]+) messages",
    "the nodes' µs a turn": r"([\d.]+) µs and",
}


def replay(binary: str, workload: str, seed: int, options: list[str]) -> str:
    """The report as text. It is empty if the replay gave none."""
    name, *rest = shlex.split(workload)
    is_standard = name.replace("-", "_") in (make.__name__ for make in WORKLOADS)
    generator = HERE / ("generate.py" if is_standard else "estuary.py")
    with tempfile.NamedTemporaryFile() as trace:
        subprocess.run([sys.executable, generator, name, *rest, f"--seed={seed}"], stdout=trace, check=True)
        command = [binary, "bench", trace.name, *options]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout


def figures(report: str) -> list[str]:
    return [found[1] if (found := re.search(pattern, report)) else "-" for pattern in COLUMNS.values()]


def row(*cells: object) -> str:
    return "| " + " | ".join(map(str, cells)) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=["agents", "agents --by-keys", "workday", "estuary"])
    parser.add_argument("--seeds", default="1,2,3")
    parser.add_argument("--binary", default=str(HERE.parent / "target/release/tensorkeel"))
    end = [*sys.argv, "--"].index("--")
    args, options = parser.parse_args(sys.argv[1:end]), sys.argv[end + 1 :]

    print(row("workload", "seed", *COLUMNS), "|---" * (len(COLUMNS) + 2) + "|", sep="\n")
    typical, is_sound = {}, True
    for workload in args.workloads:
        runs = []
        for seed in map(int, args.seeds.split(",")):
            report = replay(args.binary, workload, seed, options)
            print(row(f"`{workload}`", seed, *figures(report)), flush=True)
            is_sound &= re.search(r"wrong +0 blocks", report) is not None
            if "\n|" in report:
                runs.append((float(figures(report)[0]), seed, report[report.index("\n|") :]))
        if runs:
            typical[workload] = sorted(runs)[len(runs) // 2]
    for workload, (_, seed, tables) in typical.items():
        print(
            f"\n### `{workload}`, seed {seed}",
            re.sub(r"-{4,}", "---", re.sub(" +", " ", tables)),
            sep="\n",
            end="",
        )
    sys.exit(0 if is_sound else "a replay failed, or had wrong blocks")


if __name__ == "__main__":
    main()
