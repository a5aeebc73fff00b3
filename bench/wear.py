#!/usr/bin/env python3
"""Compare ways to spend a budget of writes, on a model of a trace of turns from standard input.

The cluster's memory is one LRU cache of sessions. A turn waits for the link if its session has moved or was
evicted, and 2 ms for each block that is then on no drive. Each policy is set to spend the budget.
"""

import argparse
import json
import sys
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

RECOMPUTE_MS = 2
PACKING = 1.45
USABLE_MEMORY = 0.75  # the rest has former homes' copies, pins and free space


@dataclass
class Turn:
    session: int
    kept: int
    blocks: int
    is_timed: bool
    was_evicted: bool
    has_moved: bool
    needed: int = 0  # how many of its blocks a later turn wants from the drives


Policy = Callable[[Turn, int], int]  # how many of a session's first blocks are on the drives after a turn
POLICIES: dict[str, Policy] = {
    "some sessions, whole": lambda turn, setting: turn.blocks * (turn.session * 7919 % 8192 >= setting),
    "long sessions, whole": lambda turn, setting: turn.blocks * (turn.blocks >= setting),
    "a share of each": lambda turn, setting: turn.blocks * (8192 - setting) // 8192,
    "all but each session's end": lambda turn, setting: turn.blocks - setting,
    "the same, only of what will be read": lambda turn, setting: turn.needed - setting,
}


def read_turns(header: dict[str, int], events: list[dict[str, int]]) -> list[Turn]:
    room = USABLE_MEMORY * header["hosts"] * header["host_memory_bytes"] / header["block_bytes"]
    turns: list[Turn] = []
    last: dict[int, tuple[int, int]] = {}
    resident: OrderedDict[int, int] = OrderedDict()
    for event in events:
        session, host = event["session"], event["host"]
        home, had = last.get(session, (host, 0))
        kept = event.get("keep", had)
        blocks = kept + event["append"]
        turns.append(Turn(session, kept, blocks, "t" in event, session not in resident, host != home))
        room += resident.pop(session, 0) - blocks
        resident[session], last[session] = blocks, (host, blocks)
        while room < 0:
            room += resident.popitem(last=False)[1]
    needed: dict[int, int] = {}
    for turn in reversed(turns):
        turn.needed = needed.get(turn.session, 0)
        needed[turn.session] = turn.kept if turn.was_evicted else min(turn.kept, turn.needed)
    return turns


def replay(turns: list[Turn], policy: Policy, setting: int, fetch_ms: float) -> tuple[int, float]:
    """The blocks that are written, and the mean wait of the slowest hundredth."""
    on_disk: dict[int, int] = {}
    written, waits = 0, []
    for turn in turns:
        before = min(turn.kept, on_disk.get(turn.session, 0))
        found = before if turn.was_evicted else turn.kept
        if turn.is_timed:
            waits.append(
                (turn.was_evicted or turn.has_moved) * found * fetch_ms + (turn.kept - found) * RECOMPUTE_MS
            )
        on_disk[turn.session] = max(before, policy(turn, setting))
        written += on_disk[turn.session] - before
    slowest = sorted(waits)[-len(waits) // 100 :]
    return written, sum(slowest) / len(slowest)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("share", type=float, help="the budget, as a share of all that is appended")
    share = parser.parse_args().share
    header, *events = map(json.loads, sys.stdin)
    turns = read_turns(header, [event for event in events if event["op"] == "turn"])
    fetch_ms = 1000 * header["block_bytes"] / header["link_bytes_per_s"] / PACKING
    wanted = sum(turn.blocks - turn.kept for turn in turns)
    for name, policy in POLICIES.items():
        for setting in range(0, 8193, 16):
            written, tail_ms = replay(turns, policy, setting, fetch_ms)
            if written <= share * wanted:
                break
        print(f"{name:40} setting {setting:5}  writes {written / wanted:4.0%}  tail {tail_ms:6.0f} ms")


if __name__ == "__main__":
    main()
