"""A tenant whose turns go to any host stays at a multiple of its memory quota, for as long as it is busy.

Twelve sessions of 3.5 MiB under a quota of 56 MiB, with turns on random ones of four hosts, as behind a
plain load balancer. Demand never changes, yet the total stays far above the quota. It should follow within
seconds (N6), and "spare copies get only what its sessions leave" (docs/tenants.md).

Cause: each open lends the session's size on top of the share (`Memory::lend_for_turn` and
`Tenancy::with_loans` in crates/node/src/store/memory/shares.rs), and the copy that stays behind is a
spare. Those are shed only by the least excess of six answers (`History::lasting` in
steering/tenants/quotas.rs), while `MemoryShare::of` adds all spares that are held to the share.
`is_exceeded` ignores spares, so only the whole quota bounds each node. Since efb9d4fd.

--control has each session's turns on one host.
"""

# Seconds: 80
# Needs: nothing

import contextlib
import random
import statistics
import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, KIB, MIB, NAMESPACE, exit_with, local_cluster, output_of

QUOTA = 56


def main():
    with local_cluster(4, "128MiB") as cluster:
        client, chance, totals = cluster.connect(0), random.Random(1), []
        caches = [cluster.connect(host).cache(NAMESPACE, tenant="acme") for host in range(4)]
        output_of(cluster, "tenants", "quota", "acme", "--memory", f"{QUOTA}MiB")
        time.sleep(2)
        for _ in range(30):
            end = time.monotonic() + 2
            while time.monotonic() < end:
                number = chance.randrange(12)
                name, host = f"chat-{number}", number % 4 if IS_CONTROL else chance.randrange(4)
                with contextlib.suppress(tk.Retryable):
                    turn, prompt = caches[host].turn(name), keys(name, 14)
                    found = count(turn.resolve(prompt))
                    if found < len(prompt):
                        turn.append(prompt[found:], blocks(prompt[found:], 256 * KIB), at=found)
                time.sleep(0.03)
            totals.append(client.tenants()[0]["memory_bytes"] // MIB)
        print(f"MiB held under a quota of {QUOTA}, every 2 s: {totals}")
        return int(statistics.median(totals[10:]) > QUOTA * 1.5)


if __name__ == "__main__":
    exit_with(main)
