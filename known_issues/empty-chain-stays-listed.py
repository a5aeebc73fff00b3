"""With drives, a chain of which nothing is left stays in the directory for one to two minutes.

docs/semantics.md: "A chain leaves the directory seconds after its last own block has gone from every host".

Chains are put and written to the drives. A quota of one byte then evicts them from both memory and drives.
The directory gets 25 s to drop them. With `--control` there are no drives.
"""

# Seconds: 50

import sys

import tensorkeel as tk
from scene import NAMESPACE, block, exit_with, fragments, until, within, written

HOSTS = range(3)


def main():
    has_drives = "--control" not in sys.argv
    disk = "32MiB" if has_drives else None
    with tk.LocalCluster(len(HOSTS), "32MiB", disk=disk, metadata_members=1) as cluster:
        clients = [cluster.connect(host) for host in HOSTS]

        def total(figure):
            return sum(client.status()[figure] for client in clients)

        cache = clients[0].cache(NAMESPACE)
        for index in range(10):
            cache.put([f"chain/{index}".encode()], [block("chain", index, 9000)])
        if has_drives:
            written(cluster, 0)
            until("the drives have the chains", lambda: any(fragments(cluster, HOSTS)))
        cache.set_quota(1)
        until("memory is empty", lambda: total("blocks") == 0)
        until("the drives are empty", lambda: not has_drives or not any(fragments(cluster, HOSTS)))
        is_empty = within(lambda: total("directory_entries") == 0, 25)
        print(f"the directory has {total('directory_entries')} entries")
        return 0 if is_empty else 1


exit_with(main)
