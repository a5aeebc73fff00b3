#!/usr/bin/env python3
"""Kill one host of a resting cluster that keeps Harbor's conversations by keys, and report what that costs.

It compares the survivors' work in the seconds after the death with that in as many before. Repair is put off.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import generate
from overload import nodes_of

SETTLING_S, SPAN_S = 25, 10
STEP_S = 0.25


def write_trace(path: Path, hosts: int, seed: int) -> None:
    trace = generate.harbor(random.Random(seed), 0.01, hosts, hosts / 400)
    last = min((event for event in trace.events if "t" in event), key=lambda event: event["t"])
    trace.events = [event for event in trace.events if "t" not in event]
    trace.add(SETTLING_S + 2 * SPAN_S + 2, "turn", session=last["session"], host=1, append=1)
    trace.forget_sessions()
    trace.header["host_disk_bytes"] = 32 * generate.MIB
    trace.fault(SETTLING_S + SPAN_S, "kill", {"host": 0}, 3600)
    with path.open("w") as out:
        trace.write("death", out)


def work_of(nodes: list[Path]) -> dict[Path, tuple[float, int]]:
    """Each one's processor seconds, and the bytes that it has read from drives."""
    work = {}
    for node in nodes:
        with suppress(OSError):
            ticks = sum(map(int, (node / "stat").read_text().rpartition(")")[2].split()[11:13]))
            counts = dict(line.split(": ") for line in (node / "io").read_text().splitlines())
            work[node] = ticks / os.sysconf("SC_CLK_TCK"), int(counts["read_bytes"])
    return work


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/tensorkeel")
    parser.add_argument("--hosts", type=int, default=50, help="beyond 128, the victim may own no shard")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()

    readings = []
    with tempfile.TemporaryDirectory() as folder:
        write_trace(trace := Path(folder, "trace"), args.hosts, args.seed)
        command = [args.binary, "bench", "--node-arg=--repair-after=1day", trace]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as replayer:
            while replayer.poll() is None:
                readings.append((time.monotonic(), work_of(nodes_of(replayer.pid))))
                time.sleep(STEP_S)
    if replayer.returncode:
        raise SystemExit("the replay failed")

    death = max(at for at, work in readings if len(work) == args.hosts)
    first, middle, last = (
        next(work for at, work in readings if at >= death + offset) for offset in (-SPAN_S, 0, SPAN_S)
    )
    report = {}
    for name, earlier, later in ("before", first, middle), ("after", middle, last):
        for index, figure in enumerate(["cpu_s", "read_bytes"]):
            report[f"{figure}_{name}"] = round(sum(later[it][index] - earlier[it][index] for it in last), 2)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
