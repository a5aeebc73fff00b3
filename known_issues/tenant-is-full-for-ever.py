"""At a tenant's quota two calls get `Full` for ever, which succeed at a namespace's quota of the same size.

1. A turn rewinds a session of 12 MiB and appends 11 MiB, under a quota of 16 MiB. It should truncate first.
It gets `Full`, and so does every later turn: the session keeps its old blocks, and is never cached again. 2.
A resolve by keys of 24 MiB, which are on the drives, should give the prefix that fits. It waits 4 s and gets
`Full`, each time.

Likely cause: `Memory::limit_bytes` in crates/node/src/store/memory/quotas.rs looks up `namespace`, where
`allow` and `could_allow` look up `namespace.quota_scope()`. So it never sees a tenant's quota. Its callers
are `Sessions::overlap` (`needs_cut`) and `Search::fills_its_room`.

--control uses a namespace's quota instead of a tenant's.
"""

# Seconds: 20
# Needs: nothing

import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, output_of, until


def main():
    with tk.LocalCluster(1, "64MiB", disk="256MiB", metadata_members=1) as cluster:
        client = cluster.connect(0)
        cache = client.cache(NAMESPACE, tenant=None if IS_CONTROL else "acme")
        long = keys("long", 24)
        cache.put(long, blocks(long))
        until("the put is on the drives", lambda: client.status()["disk"]["queued_bytes"] == 0)
        if IS_CONTROL:
            cache.set_quota(16 * MIB)
        else:
            output_of(cluster, "tenants", "quota", "acme", "--memory", "16MiB")
        until("the quota holds", lambda: client.status()["used_bytes"] <= 16 * MIB)

        def turn(prompt):
            turn = cache.turn("agent")
            found = count(turn.resolve(prompt))
            return f"{len(turn.append(prompt[found:], blocks(prompt[found:]), at=found))} blocks"

        def thrice(call):
            for _ in range(3):
                try:
                    return call()
                except tk.Full:
                    time.sleep(1)
            return "Full three times"

        resolved = thrice(lambda: f"{count(cache.resolve(long))} blocks")
        turn(keys("first", 12))
        rewound = thrice(lambda: turn(keys("first", 1) + keys("second", 11)))
        print(f"the rewound turn's append gave {rewound}; the long resolve gave {resolved}")
        return "Full" in rewound + resolved


if __name__ == "__main__":
    exit_with(main)
