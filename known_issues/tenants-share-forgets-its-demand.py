"""A tenant's conversation that is larger than its quota divided by the nodes is never cached at all.

The documents say that a *first* turn of that size is not cached, and that the node's share then follows its
demand. But the share grows for one second only, and is back at the even part when the next turn comes. So
with the usual pauses between turns every append gets `Full`, while the tenant holds nothing anywhere. Here
six hosts share 48 MiB, and the conversation has 9 MiB. On 400 hosts the manual's 500 GB stop at 1.25 GB a
turn.

Likely cause: `keep_shares` in crates/node/src/steering/tenants/quotas.rs calls `Memory::take_needed` every
second, which resets the demand. A node that holds nothing and was refused nothing in that second wants
nothing.

--control makes the turns 0.3 s apart instead of 4 s.
"""

# Seconds: 40
# Needs: nothing

import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, output_of


def main():
    with tk.LocalCluster(6, "64MiB", metadata_members=1) as cluster:
        client = cluster.connect(0)
        cache = client.cache(NAMESPACE, tenant="acme")
        output_of(cluster, "tenants", "quota", "acme", "--memory", "48MiB")
        time.sleep(2)
        prompt, end, refused = keys("prompt", 9), time.monotonic() + 30, 0
        while time.monotonic() < end:
            turn = cache.turn("agent")
            found = count(turn.resolve(prompt))
            try:
                turn.append(prompt[found:], blocks(prompt[found:]), at=found)
                print(f"the conversation was cached after {refused} refused turns")
                return 0
            except tk.Full as error:
                refused, last = refused + 1, error
            time.sleep(0.3 if IS_CONTROL else 4)
        held = client.tenants()[0]["memory_bytes"] // MIB
        print(
            f"all {refused} turns of 9 MiB in 30 s got Full, while the tenant holds {held} of 48 MiB: {last}"
        )
        return 1


if __name__ == "__main__":
    exit_with(main)
