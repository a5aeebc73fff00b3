"""After its home has restarted, a session on disk is not found by its keys until somebody opens it.

docs/semantics.md: "A session's blocks are found at the positions that they have in it", unless "its home is
down". docs/disks.md: after a stop of the whole cluster "sessions and keys are found afterwards".

Host 0 appends a session, which reaches the drives, and restarts. Host 1 asks for the session's keys. In the
control host 0 has opened the session again.
"""

# Seconds: 10

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, block, exit_with, within, written

KEYS = [f"key-{index}".encode() for index in range(8)]


def main():
    options = {"memory": "16MiB", "disk": "64MiB", "metadata_members": 1, "binary": BINARY}
    with tk.LocalCluster(hosts=4, **options) as cluster:
        blocks = [block("agent", index, 1 << 12) for index in range(len(KEYS))]
        cluster.connect(0).cache(NAMESPACE).open("agent").append(KEYS, blocks)
        written(cluster, 0)
        cluster.restart(0)
        cluster.wait_ready()
        reader = cluster.connect(1).cache(NAMESPACE)

        def is_found():
            return reader.prefix_len(KEYS) == len(KEYS)

        was_found = within(is_found, 5)
        cluster.connect(0).cache(NAMESPACE).open("agent")
        if not within(is_found, 30):
            raise NoScene("it was not found after it had been opened")
    print(f"the session was {'found' if was_found else 'missed'} by its keys before it was opened again")
    return 0 if was_found else 1


if __name__ == "__main__":
    exit_with(main)
