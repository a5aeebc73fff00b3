#!/usr/bin/env python3
"""The tail that a trace of sessions would have under a few simple designs, on paper.

    model.py TRACE [--by-keys]      with --by-keys nothing is freed

lru_ms          No disks, and the best case: one cluster-wide LRU, with only the recomputation counted.
local_disk_ms   Each host keeps its own LRU, and reads what it evicted from its own drives.
wire_ms         The same, but evicted blocks come from many hosts' drives, and only the link limits them.
packed_wire_ms  The same, with every block packed.

A link or a host's drives serve one turn at a time. Writes cost nothing, and the drives never fill.
Faults and forks are left out.
"""

import collections
import json
import sys

RECOMPUTE_S = 0.002
PACKING = 1.45  # what an 11-bit code makes of bf16

Turn = collections.namedtuple("Turn", "t session host former absent evicted")


class Memory:
    """Sessions' blocks, evicted from the tail of the least recently used."""

    def __init__(self, blocks):
        self.free, self.held = blocks, collections.OrderedDict()

    def take(self, session):
        self.free += (blocks := self.held.pop(session, 0))
        return blocks

    def keep(self, session, blocks):
        self.held[session] = blocks
        self.free -= blocks
        while self.free < 0:
            oldest, held = next(iter(self.held.items()))
            if held <= -self.free:
                self.take(oldest)
            else:
                self.held[oldest], self.free = held + self.free, 0


def timed_turns(events, memories):
    """Each with the blocks that are absent from its host, and how many of those are in no memory at all."""
    sessions = {}
    for event in (event for event in events if event["op"] in ("turn", "free")):
        session, host = event["session"], event.get("host")
        shared, own, former = sessions.pop(session, (event.get("from", {}).get("blocks", 0), 0, host))
        held = memories[former].take(session)
        if event["op"] == "turn":
            kept = max(0, event.get("keep", shared + own) - shared)
            evicted = max(0, kept - held)
            if "t" in event:
                yield Turn(event["t"], session, host, former, evicted if host == former else kept, evicted)
            sessions[session] = shared, kept + event["append"], host
            memories[host].keep(session, kept + event["append"])


def waits(turns, demands):
    """`demands` gives a turn's seconds on each link or drive that it uses."""
    free_at = collections.defaultdict(float)
    for turn in turns:
        start = done = max(turn.t, free_at[turn.session])
        for resource, seconds in demands(turn).items():
            if seconds:
                free_at[resource] = max(start, free_at[resource]) + seconds
                done = max(done, free_at[resource])
        free_at[turn.session] = done
        yield done - turn.t


def tail_ms(seconds):
    ordered = sorted(seconds)
    slowest = ordered[-max(1, len(ordered) // 100) :]
    return round(1e3 * sum(slowest) / len(slowest))


def main(path, *options):
    with open(path) as lines:
        header, *events = map(json.loads, lines)
    if "--by-keys" in options:
        events = [event for event in events if event["op"] != "free"]
    hosts, blocks = header["hosts"], header["host_memory_bytes"] // header["block_bytes"]
    wire, drive = (
        header["block_bytes"] / (header.get(rate) or float("inf"))
        for rate in ("link_bytes_per_s", "disk_bytes_per_s")
    )
    pooled = list(timed_turns(events, [Memory(hosts * blocks)] * hosts))
    turns = list(timed_turns(events, [Memory(blocks) for _ in range(hosts)]))
    print(
        json.dumps(
            {
                "evicted_share": round(sum(turn.evicted > 0 for turn in pooled) / len(pooled), 4),
                "lru_ms": tail_ms(turn.evicted * RECOMPUTE_S for turn in pooled),
                "local_disk_ms": tail_ms(
                    waits(
                        turns,
                        lambda turn: {
                            ("link", turn.host): turn.absent * wire * (turn.host != turn.former),
                            ("drive", turn.former): turn.evicted * drive,
                        },
                    )
                ),
                "wire_ms": tail_ms(waits(turns, lambda turn: {("link", turn.host): turn.absent * wire})),
                "packed_wire_ms": tail_ms(
                    waits(turns, lambda turn: {("link", turn.host): turn.absent * wire / PACKING})
                ),
            }
        )
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
