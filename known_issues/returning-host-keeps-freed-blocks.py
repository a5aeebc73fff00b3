"""A host that was away keeps freed blocks on its drives for as long as any other shard is down.

docs/promises.md: freed blocks are erased within two minutes, and "a host that is away does so when it is
back".

A holder is killed, and a session is freed. Two other hosts are paused, so that some shard is down, but not
the session's. The holder starts again. Cause: after a start, it erases nothing until every shard has
answered. In the control no host is paused.
"""

# Seconds: 50
# Needs: nothing

import signal
import time

import tensorkeel as tk
from disk_cluster import Cluster, group, hosts
from keyed import blocks, keys, readable, store
from scene import IS_CONTROL, KIB, exit_with, require, until, within

SIZE = 256 * KIB


def has_bytes(cluster, host):
    pieces = [it[at : at + 64] for it in blocks(keys("secret", 4), SIZE) for at in (SIZE // 4, SIZE // 2)]
    files = [file.read_bytes() for file in (cluster.dir / host).glob("cache/*/*.cache")]
    return any(piece in file for piece in pieces for file in files)


def has_opened(cluster, host):
    try:
        return cluster.disk(host)["capacity_bytes"] > 0
    except tk.Error:
        return False


def main():
    with Cluster(hosts(5, "--memory=16MiB", "--cache-disk=32MiB", "--repair-after=1h")) as cluster:
        store(cluster.cache("n0"), "secret", 4, SIZE)
        until("it is written", lambda: cluster.on_disk("secret") == (4, 4))
        holder = next(host for host in sorted(cluster.holders("secret")) if has_bytes(cluster, host))
        via = min(set(cluster.flags) - {holder})
        cluster.kill(holder)
        time.sleep(2)
        cluster.ready()
        cluster.cache(via).free("secret")
        ours = group(cluster, via, "secret")
        others = (group(cluster, via, f"other-{number}") for number in range(99))
        pair = next(it[:2] for it in others if ours[0] not in it[:2] and set(it[:2]) != set(ours[1:]))
        for host in [] if IS_CONTROL else pair:
            cluster.process[host].send_signal(signal.SIGSTOP)
        cluster.start(holder)
        until("it has opened its drive", lambda: has_opened(cluster, holder))
        began = time.monotonic()
        is_erased = within(lambda: time.sleep(1) or not has_bytes(cluster, holder), 40)
        waited = time.monotonic() - began
        require(readable(cluster.cache(holder), "secret") == 0, "the session is not freed")
    print(
        f"{waited:.0f} s after its start the freed bytes are {'gone from' if is_erased else 'on'} its drive"
    )
    return int(not is_erased)


if __name__ == "__main__":
    exit_with(main)
