"""Loading a version that was published with `base=` evicts sessions' only copies, and keeps the unused step
before.

No fault. Each of three hosts has 128 MiB: 48 of weights and 64 of sessions. Its engine lets go of version 0
and loads version 1, which would fit in the place of version 0. The node keeps version 0, which nobody uses,
and frees a whole version's size by moving and then evicting sessions. On full hosts that happens at each step
of a training loop.

Likely cause: `Spread::load_after` in crates/node/src/weights/spread.rs has `Rebuild::plan` hold all the bases
before it reserves memory, and gives them up only on `Full`, which comes when evicting every session would not
be enough.

The control publishes the same version 1 without a base, and misses nothing.
"""

# Seconds: 10
# Needs: nothing

from scene import IS_CONTROL, MIB, exit_with, local_cluster, until
from versions import changed, noise


def main():
    with local_cluster(3, "128MiB") as cluster:
        clients = [cluster.connect(host) for host in range(3)]
        files = {f"s{i:02}": noise(i, 3 * MIB) for i in range(16)}
        clients[0].publish("m", "0", files)
        files = {name: changed(data, 1) for name, data in files.items()}
        clients[0].publish("m", "1", files, base=None if IS_CONTROL else "0")
        models = [client.weights("m", "0") for client in clients]
        sessions = [
            (client.cache("n"), f"{host}-{i}") for i in range(16) for host, client in enumerate(clients)
        ]
        for cache, name in sessions:
            keys = [f"{name}/{i}".encode() for i in range(4)]
            cache.open(name).append(keys, [noise(key, MIB) for key in keys])

        for host, client in enumerate(clients):
            models[host].release()
            until("version 0 is unused", lambda client=client: client.status()["pins"] == 0)
            models[host] = client.weights("m", "1")

        missed = 0
        for cache, name in sessions:
            home = int(cache.home(name).removeprefix("host-"))
            with clients[home].cache("n").read(name) as blocks:
                missed += blocks.missed
        print(f"after the update {missed} of {4 * len(sessions)} cached blocks were missed")
        return int(missed > 0)


if __name__ == "__main__":
    exit_with(main)
