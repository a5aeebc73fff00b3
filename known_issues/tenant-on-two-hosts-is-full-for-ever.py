"""A turn that rewinds a session still gets `Full` for ever, if its tenant has blocks on another host too.

The tenant has 32 MiB, of which 16 are idle on host 1. On host 0 a turn rewinds a session of 12 MiB and
appends 11 MiB. The result is no larger than before, and the tenant stays at 28 MiB. The turn should truncate
first (M12), or the tenant should evict its own blocks (N6). It gets `Full`, however fast it is repeated.

Cause: `Memory::limit_bytes` in crates/node/src/store/memory/quotas.rs takes the whole quota, so
`Sessions::overlap` sees room for the old and the new (23 MiB) and asks for no cut. But `shares::of_memory`
never lets the share grow that far, and the other host gives way only to what has been stored.

--control has a quota of 16 MiB and nothing on host 1, which leaves host 0 the same room.
Both run without spare copies, with which this scene does not show it.
"""

# Seconds: 30
# Needs: nothing

import time

import tensorkeel as tk
from keyed import blocks, count, keys, store
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, local_cluster, output_of


def main():
    with local_cluster(3, "128MiB", node_args=["--spare-copies", "never"]) as cluster:
        here, there = (cluster.connect(host).cache(NAMESPACE, tenant="acme") for host in (0, 1))

        def turn(prompt):
            turn = here.turn("agent")
            found = count(turn.resolve(prompt))
            turn.append(prompt[found:], blocks(prompt[found:]), at=found)

        turn(keys("first", 12))
        for number in range(0 if IS_CONTROL else 4):
            store(there, f"idle-{number}", 4, MIB)
        output_of(cluster, "tenants", "quota", "acme", "--memory", "16MiB" if IS_CONTROL else "32MiB")
        time.sleep(3)
        for refused in range(60):
            try:
                turn(keys("first", 1) + keys("second", 11))
                print(f"the rewound turn was stored after {refused} refusals")
                return 0
            except tk.Full as error:
                last = str(error)
            time.sleep(0.3)
        print(f"the rewound turn was refused 60 times: {last}")
        return 1


if __name__ == "__main__":
    exit_with(main)
