#!/usr/bin/env python3
"""Write a trace that moves 4 GiB of full-size blocks along one path, to show that path's CPU time."""

from random import Random

from generate import GIB, MIB, Trace, main

TURNS, BLOCKS, GAP_S = 16, 128, 0.25


def written(rng: Random, load: float) -> Trace:
    """One host appends bf16, which goes to the drives of four."""
    trace = Trace(4, 2 * MIB, 640 * MIB, host_disk_bytes=5 * GIB // 4, contents="bf16")
    for turn in range(TURNS):
        trace.add(turn * GAP_S / load, "turn", session=turn, host=0, append=BLOCKS)
    trace.add(TURNS * GAP_S / load + 1, "turn", session=TURNS, host=0, append=1)  # after the last write
    return trace


def read_back(rng: Random, load: float) -> Trace:
    """Four sessions of bf16 take turns on a host that has memory for one and a half."""
    trace = Trace(4, 2 * MIB, 384 * MIB, host_disk_bytes=GIB, contents="bf16")
    for session in range(4):
        trace.add(None, "turn", session=session, host=0, append=BLOCKS)
    for turn in range(TURNS):
        trace.add(1 + turn * GAP_S / load, "turn", session=turn % 4, host=0, append=0)
    return trace


def fetched(rng: Random, load: float) -> Trace:
    """Sessions go from one host's memory to another's. Try it with `--secure`, or with bf16 and packing."""
    trace = Trace(3, 2 * MIB, 1152 * MIB)
    for session in range(8):
        trace.add(None, "turn", session=session, host=session % 2, append=BLOCKS)
    for turn in range(TURNS):
        t, source = turn * GAP_S / load, {"from": {"session": turn % 8, "blocks": BLOCKS}}
        trace.add(t, "turn", session=8 + turn, host=2, append=0, **source)
        trace.add(t, "free", session=8 + turn)
    return trace


if __name__ == "__main__":
    main((written, read_back, fetched), __doc__)
