"""A put that overlaps a drop inherits the dropped prompt, which every host then goes on finding.

docs/policies.md: "Dropping a namespace frees its sessions, pinned or not, and the blocks that were put." Only
what engines "write meanwhile stays", and the prompt was written before.

Host 0 puts a prompt and one continuation. Host 1 reads the prompt and puts another continuation, while host 2
drops the namespace. Once both calls have returned and the nodes have had time to hear of it, host 3 asks for
the prompt. This is a race, so it is run in many namespaces. The control puts before the drop begins.
"""

# Seconds: 10

import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import BINARY, NoScene, exit_with, within

RACES = 100
PROMPT, FIRST, SECOND = ([f"{name}/{index}".encode() for index in range(8)] for name in ("prompt", "a", "b"))


def put(cache, keys, after=None):
    cache.put(keys, keys, after=after)


def found(cache):
    with cache.resolve(PROMPT) as blocks:
        return len(blocks)


def race(clients, pool, namespace, lead):
    """The drop begins `lead` seconds before the put, or after its end if that is None."""
    writer, brancher, dropper, reader = (client.cache(namespace) for client in clients)
    put(writer, PROMPT)
    put(writer, FIRST, PROMPT[-1])
    with brancher.resolve(PROMPT) as blocks:
        if len(blocks) != len(PROMPT):
            raise NoScene("the prompt was not found before the drop")
        if lead is None:
            put(brancher, SECOND, PROMPT[-1])
        drop = pool.submit(dropper.drop)
        if lead is not None:
            time.sleep(lead)
            put(brancher, SECOND, PROMPT[-1])
        drop.result()
    return reader


def main():
    options = {"memory": "16MiB", "metadata_members": 1, "binary": BINARY}
    with tk.LocalCluster(hosts=4, **options) as cluster, ThreadPoolExecutor(1) as pool:
        clients = [cluster.connect(host) for host in range(4)]
        control = race(clients, pool, "control", None)
        readers = [race(clients, pool, f"race-{index}", index % 10 / 2000) for index in range(RACES)]
        time.sleep(5)
        if not within(lambda: found(control) == 0, 10):
            raise NoScene("the control's prompt was not dropped")
        kept = sum(found(reader) > 0 for reader in readers)
    print(f"the dropped prompt was still found after {kept} of {RACES} races")
    return 1 if kept else 0


if __name__ == "__main__":
    exit_with(main)
