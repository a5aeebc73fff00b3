"""A tenant's finished conversation outlasts its retention for as long as other requests share its system
prompt.

The retention is 3 s. One conversation has a system prompt and then eight private blocks, in chunks of their
own. Nobody names it or asks for its private blocks again. Other conversations begin with the same prompt, and
find that by its keys. After ten times the retention, the private blocks are still served on any host. The
same holds for a conversation that was put by keys, if others resolve its prompt. One that shares no prompt is
deleted in time.

Likely cause: retention is a lifetime of the whole record, and a hit by keys on any of its blocks renews it:
`Sessions::take` -> `Holdings::gather_from` -> `touch` (crates/node/src/sessions/holdings.rs), and `note_hit`
in `Prefixes::fetch` (crates/node/src/prefixes/search.rs). `Ranking` in prefixes/matching.rs prefers the
shortest of equal sessions, so a short conversation that has ended is the one that every later search uses.

--control gives the other conversations a prompt of their own.
"""

# Seconds: 35
# Needs: nothing

import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, output_of, require


def main():
    with tk.LocalCluster(3, "64MiB", metadata_members=1) as cluster:
        here, there = (cluster.connect(host).cache(NAMESPACE, tenant="acme") for host in (0, 1))
        output_of(cluster, "tenants", "retain", "acme", "3s")

        def turn(name, prompt):
            turn = here.turn(name)
            found = count(turn.resolve(prompt))
            turn.append(prompt[found:], blocks(prompt[found:], 1024), at=found)

        named, put, lone = (keys(f"{it}-prompt", 64) + keys(f"{it}-private", 8) for it in ("a", "b", "c"))
        turn("finished", named)
        here.put(put, blocks(put, 1024))
        turn("lone", lone)

        end, number = time.monotonic() + 30, 0
        while time.monotonic() < end:
            number += 1
            first, second = (keys("other-prompt", 64) if IS_CONTROL else it[:64] for it in (named, put))
            turn(f"later-{number}", first + keys(f"question-{number}", 12))
            count(here.resolve(second))
            time.sleep(0.5)

        require(count(there.resolve(lone)) == 0, "the retention has not deleted the lone conversation")
        left = [max(0, count(there.resolve(prompt)) - 64) for prompt in (named, put)]
        print(
            "private blocks served after 30 s without use, "
            f"at a retention of 3 s: {left[0]} of the session, {left[1]} put"
        )
        return any(left)


if __name__ == "__main__":
    exit_with(main)
