"""A full drive evicts a 64th of itself for *each* write that arrives while it is evicting, so a fifth can go
at once.

docs/disks.md: "A full disk evicts the least recently used session, from its tail", and its sizing counts on
the whole space. One eviction is meant to leave the drives 95% full. The window lasts as long as the eviction,
which grows with the drive.

Four hosts fill two thirds of their drives with 32,000 small sessions, and then all append large ones at once.
The drives' usage is watched from the moment that it first passes 90%.
"""

# Seconds: 35

import threading
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, block, exit_with


def in_parallel(work, arguments):
    threads = [threading.Thread(target=work, args=[each]) for each in arguments]
    [each.start() for each in threads]
    return threads


def main():
    with tk.LocalCluster(
        hosts=4, memory="256MiB", disk="256MiB", metadata_members=1, binary=BINARY
    ) as cluster:

        def small(engine):
            cache = cluster.connect(engine % 4).cache(NAMESPACE)
            for name in (f"small-{engine}-{number}" for number in range(4000)):
                append(cache.open(name), name, [0], 16 << 10)

        def large(host):
            cache, data = cluster.connect(host).cache(NAMESPACE), [block(host, index) for index in range(16)]
            for name in (f"large-{host}-{number}" for number in range(8)):
                cache.open(name).append([f"{name}/{index}".encode() for index in range(16)], data)

        [each.join() for each in in_parallel(small, range(8))]
        clients, least, engines = (
            [cluster.connect(host) for host in range(4)],
            {},
            in_parallel(large, range(4)),
        )
        end = time.monotonic() + 8
        while time.monotonic() < end:
            for host, client in enumerate(clients):
                usage = client.status()["disk"]
                percent = round(100 * usage["used_bytes"] / usage["capacity_bytes"])
                if percent > 90 or host in least:
                    least[host] = min(percent, least.get(host, 100))
            time.sleep(0.003)
        [each.join() for each in engines]
    if not least:
        raise NoScene("no drive became full")
    print(f"once they were full, the drives fell to {sorted(least.values())}% although nothing was freed")
    return 1 if min(least.values()) < 88 else 0


if __name__ == "__main__":
    exit_with(main)
