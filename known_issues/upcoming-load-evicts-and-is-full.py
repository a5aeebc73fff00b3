"""A load with `upcoming=True` of a version that can never fit evicts the node's sessions, and then gets
`Full`.

No fault. The node has 64 MiB, and eight writers publish 80 MiB. Without `upcoming` the load is refused at
once, and costs nothing. With it, the node makes room for one placement group after another until nothing is
left to evict. The same holds if the version would fit but for the one that the engine is still serving
(read).

Likely cause: `Waiter::load` in crates/node/src/weights/upcoming.rs reserves each preview by itself, although
`Waiter::wanted` has the manifest and so knows the total. `Holds::check_capacity` sees only one group at a
time.

The control loads after the publish.
"""

# Seconds: 5
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import IS_CONTROL, MIB, NoScene, exit_with, local_cluster
from versions import noise


def main():
    with local_cluster(3, "64MiB") as cluster, ThreadPoolExecutor(9) as pool:
        clients = [cluster.connect(host) for host in range(3)]
        sessions = [
            (client.cache("n"), f"{host}-{i}") for i in range(13) for host, client in enumerate(clients)
        ]
        for cache, name in sessions:
            keys = [f"{name}/{i}".encode() for i in range(4)]
            cache.open(name).append(keys, [noise(key, MIB) for key in keys])

        def publish(writer):
            part = {f"part-{writer}": noise(writer, 10 * MIB)}
            clients[0].publish("m", "1", part, writer=writer, writers=8, attempt="a")

        load = None if IS_CONTROL else pool.submit(clients[2].weights, "m", "1", upcoming=True)
        time.sleep(1)
        list(pool.map(publish, range(8)))
        if not isinstance((load or pool.submit(clients[2].weights, "m", "1")).exception(), tk.Full):
            raise NoScene("the load did not get Full")

        missed = 0
        for cache, name in sessions:
            with clients[int(cache.home(name).removeprefix("host-"))].cache("n").read(name) as blocks:
                missed += blocks.missed
        print(f"the load got Full, and {missed} of {4 * len(sessions)} cached blocks were missed afterwards")
        return int(missed > 0)


if __name__ == "__main__":
    exit_with(main)
