"""A tenant within its memory quota loses blocks for good, merely by reading them by their keys on other
hosts.

It puts twelve prompts of 4 MiB on four hosts, under a quota of 56 MiB. Then it only reads them, on any
host. Some are lost everywhere, while others are kept twice. There is no fault. "Spare copies get only what
its sessions leave" (docs/tenants.md; N6).

Cause (read, not traced): an engine's fetch of a mere copy is urgent, so `Memory::make_room` and
`Residency::shed` evict the reader's own only copies for it once its spares do not cover the excess and the
slack. Its share (`MemoryShare::of`) leaves other nodes their spares meanwhile. It also shows under a quota
of 96 MiB.

The same with named sessions and `read` loses nothing, which this does not explain.

--control reads each prompt on the host that has put it.
"""

# Seconds: 55
# Needs: nothing

import contextlib
import random
import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, KIB, MIB, NAMESPACE, exit_with, local_cluster, output_of, require


def main():
    with local_cluster(4, "128MiB") as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE, tenant="acme") for host in range(4)]
        prompts, chance = [keys(f"prompt-{index}", 16) for index in range(12)], random.Random(1)
        output_of(cluster, "tenants", "quota", "acme", "--memory", "56MiB")
        time.sleep(2)
        for index, prompt in enumerate(prompts):
            caches[index % 4].put(prompt, blocks(prompt, 256 * KIB))
            time.sleep(1)
        time.sleep(4)
        require(all(count(caches[i % 4].resolve(it)) == 16 for i, it in enumerate(prompts)), "lost too soon")
        for _ in range(200):
            index, host = chance.randrange(12), chance.randrange(4)
            with contextlib.suppress(tk.Retryable):
                count(caches[index % 4 if IS_CONTROL else host].resolve(prompts[index]))
            time.sleep(0.1)
        held = cluster.connect(0).tenants()[0]["memory_bytes"] // MIB
        # Without a quota, the reads below evict nothing.
        output_of(cluster, "tenants", "quota", "acme")
        time.sleep(3)
        lost = sum(count(caches[0].resolve(prompt)) < 16 for prompt in prompts)
        print(f"48 MiB put under a quota of 56, {held} MiB held with copies; {lost} of 12 prompts are lost")
        return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
