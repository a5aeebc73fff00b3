"""`tensorkeel status` and scrapes of /metrics stall a healthy node for longer than its lease, and it loses
its shards.

The catalog has one model of 2,000 shards with 24 delta steps. There is no fault. It takes about two and a
half minutes.

Likely cause: `Saves::inquire` builds and updates `Evidence` for every file of every version (600,000 entries)
on the node's main thread, and `count_losses` does so for scrapes on all three members of the first shard. In
the control nobody asks.
"""

# Seconds: 200
# Needs: nothing

import time

from operated_cluster import Cluster
from scene import IS_CONTROL, NAMESPACE, block, exit_with


def train(client, steps):
    files = {f"s{i}": bytearray(block("w", i, 17 << 10)) for i in range(2000)}
    for step in range(1, steps + 1):
        for data in files.values():
            data[2 * step] ^= 1
        client.publish("m", str(step), files, **({"base": str(step - 1)} if step > 1 else {}))


def main():
    import threading

    with Cluster(3, memory="256MiB") as c:
        train(c[0].connect(timeout=60), 24)
        time.sleep(5)

        def takeovers():
            return sum(node.connect().status()["takeovers"] for node in c.nodes)

        before, done, waits = takeovers(), threading.Event(), []

        def turns():
            cache = c[1].connect().cache(NAMESPACE)
            while not done.wait(0.002):
                began = time.monotonic()
                cache.open(f"agent-{len(waits) % 32}")
                waits.append(time.monotonic() - began)

        thread = threading.Thread(target=turns, daemon=True)
        thread.start()
        for node in c.nodes * 2:
            if not IS_CONTROL:
                node.run("status")
                node.get("/metrics")
            time.sleep(4)
        done.set()
        thread.join()
        count, slowest = takeovers() - before, [round(it, 2) for it in sorted(waits)[-5:]]
        print(f"{count} takeovers; the slowest opens took {slowest} s")
        return int(count > 0 or slowest[2] > 0.3)  # The lease is 0.3 s.


if __name__ == "__main__":
    exit_with(main)
