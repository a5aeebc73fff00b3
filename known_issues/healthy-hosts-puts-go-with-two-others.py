"""When two hosts crash together, a healthy third loses puts that it has in memory and on the drives.

Hosts 0 to 2 put 90 prompts each. Hosts 3 and 4 crash and restart. The third member of their shard then
misses a fifth of its own prompts for good. Those that the other two hosts put in that shard are recovered.

docs/semantics.md says that bytes are missed when every node that had them has died, is silent or has
evicted them. It also admits that a backup recovers no chain of its own host, but no known issue does.
Nothing was replaced here.

Cause: `ShardState::leave_out_chains_of` (crates/protocol/src/state/recovered.rs), also if that backup was
never silent.

In the control the two crash in turn.
"""

# Seconds: 30
# Needs: nothing

import time

from keyed import blocks, count, keys
from scene import IS_CONTROL, KIB, NAMESPACE, exit_with, local_cluster


def main():
    with local_cluster(5, disk="64MiB") as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE) for host in range(3)]
        prompts = [[keys(f"{host}-{index}", 6) for index in range(90)] for host in range(3)]
        for cache, own in zip(caches, prompts, strict=True):
            for prompt in own:
                cache.put(prompt, blocks(prompt, KIB))
        time.sleep(4)
        for together in [[3], [4]] if IS_CONTROL else [[3, 4]]:
            for step in (cluster.kill, cluster.restart):
                for host in together:
                    step(host)
            cluster.wait_ready()
            time.sleep(5)
        missed = [sum(count(caches[host].resolve(it)) < 6 for it in prompts[host]) for host in range(3)]
    print(f"of their own 90 prompts, hosts 0 to 2 miss {missed}")
    return int(any(missed))


if __name__ == "__main__":
    exit_with(main)
