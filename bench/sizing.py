#!/usr/bin/env python3
"""What `tensorkeel size` expects of a trace, to be held against its replay: sizing.py TRACE [size's options].

It gives the command only what an operator's dashboards would show, and the hardware in the trace's header.
A block counts as 64 tokens.
"""

import json
import subprocess
import sys
from statistics import fmean, quantiles

BLOCK_TOKENS = 64
# Hosts without `host_cores` share those of the machine on which the figures are measured.
MACHINE_CORES = 32


def percentiles(values: list[float], unit: str = "") -> str:
    cuts = quantiles(values, n=100)
    return ",".join(f"{max(1, round(cuts[at - 1]))}{unit}" for at in (50, 90, 99))


def options(header: dict, events: list[dict]) -> list[str]:
    latest, contexts, pauses, added, moved, held = {}, [], [], [], [], []
    for turn in (event for event in events if event["op"] == "turn"):
        t, host = turn.get("t"), turn["host"]
        before, home, blocks = latest.get(
            turn["session"], (None, host, turn.get("from", {}).get("blocks", 0))
        )
        kept = turn.get("keep", blocks)
        latest[turn["session"]] = t, host, kept + turn["append"]
        if t is not None:
            contexts.append(kept * BLOCK_TOKENS)
            added.append(turn["append"] * BLOCK_TOKENS)
            moved.append(host != home)
            held += ["held" in turn] if host == home else []
            pauses += [] if before is None else [1e3 * (t - before)]
    given = {
        "hosts": header["hosts"],
        "token-bytes": header["block_bytes"] // BLOCK_TOKENS,
        "kv-dtype": header.get("contents") or "fp16",
        "turns-per-second": round(len(contexts) / max(event.get("t", 0) for event in events), 1),
        "context": percentiles(contexts),
        "longest": max(contexts),
        "pause": percentiles(pauses, "ms"),
        "turn-tokens": round(fmean(added)),
        "moves": round(fmean(moved), 3),
        "gpu-hits": round(fmean(held), 2),
        "memory": header["host_memory_bytes"],
        "cache-disk": header.get("host_disk_bytes") or 0,
        "link": header.get("link_bytes_per_s") or "1TB",
        "cores": header.get("host_cores") or MACHINE_CORES / header["hosts"],
    }
    freed = ["--freed"] if any(event["op"] == "free" for event in events) else []
    return [f"--{name}={value}" for name, value in given.items()] + freed


def main(path: str, *more: str) -> None:
    with open(path) as lines:
        header, *events = map(json.loads, lines)
    print(*(command := ["tensorkeel", "size", *options(header, events), *more]), file=sys.stderr)
    subprocess.run(command, check=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
