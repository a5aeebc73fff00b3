"""A put replaces blocks that a healthy host has only through a branch, which serves them for seconds more.

Host 0 has put 40 prompts, with conversations that branch from them. Its SIGTERM spreads them over the others.
Host 3 crashes, and the prompts are put again. Hosts 1 and 2 then give the earlier version, not `stale`.

Cause: a put neither asks nor tells the holders of branches. `Prefixes::check_all_heirs`
(crates/node/src/prefixes/heirs.rs) finds out at its next round, in about 3 s.

The control waits for that.
"""

# Seconds: 20
# Needs: nothing

import time

from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require, terminate

PROMPTS = 40


def put(cache, added, data, **options):
    return cache.put(added, [data] * len(added), **options)


def first(cache, prompt):
    with cache.resolve(prompt) as blocks:
        return bytes(blocks[0].data) if len(blocks) and not blocks.stale else None


def main():
    with local_cluster(4, "128MiB") as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE) for host in range(4)]
        prompts, old = [keys(name, 8) for name in range(PROMPTS)], []
        for name, prompt in enumerate(prompts):
            old.append(put(caches[0], prompt, b"old"))
            for start in (100, 200):
                put(caches[0], keys(name, 8, start), b"turn", after=prompt[-1])
        terminate(cluster, 0)
        cluster.restart(0)
        cluster.wait_ready()
        time.sleep(3)
        cluster.kill(3)
        cluster.restart(3)
        cluster.wait_ready()

        replaced = [it for at, it in enumerate(prompts) if put(caches[0], it, b"new") != old[at]]
        require(replaced and all(first(caches[3], it) == b"new" for it in replaced), "no put has won")
        time.sleep(8 if IS_CONTROL else 0)
        wrong = sum(any(first(caches[host], it) == b"old" for host in (1, 2)) for it in replaced)
    print(f"after they were replaced, {wrong} of {len(replaced)} prompts were served as before")
    return int(wrong > 0)


if __name__ == "__main__":
    exit_with(main)
