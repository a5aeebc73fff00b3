"""A tenant whose turns go to any host stays about a third above its memory quota, for as long as it is busy.

Twelve sessions of 3.5 MiB under a quota of 56 MiB, with some 25 turns a second on random ones of four
hosts, as behind a plain load balancer. Demand never changes, yet the total stays above the quota. It should
follow within seconds (N6).

Cause (read, not traced): a session is on two hosts until its new home has settled. The spare that it then
leaves stays until that node's next call (`Memory::trim_spares` in crates/node/src/store/memory/shares.rs),
and the nodes' rooms for spares come from reports that are a second old.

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
        return int(statistics.median(totals[10:]) > QUOTA * 1.1)


if __name__ == "__main__":
    exit_with(main)
