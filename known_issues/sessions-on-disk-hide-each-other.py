"""Of sessions on disk that part from each other within their last chunk, only three are found by their keys.

docs/semantics.md: "`resolve(keys)` gives the longest prefix that can be had".

Host 0 appends eight sessions, each a shared prompt and blocks of its own in one chunk, and evicts them to the
drives. Host 1 asks for each one's keys. In the control it reads each by name.
"""

# Seconds: 10

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, block, exit_with, push_out, written

MEMORY_MIB = 16
NAMES = [f"agent-{number}" for number in range(8)]


def keys(name):
    return [f"{owner}/{index}".encode() for owner in ["prompt", name] for index in range(4)]


def main():
    options = {"memory": f"{MEMORY_MIB}MiB", "disk": "256MiB", "metadata_members": 1, "binary": BINARY}
    with tk.LocalCluster(hosts=4, **options) as cluster:
        home, reader = (cluster.connect(host).cache(NAMESPACE) for host in [0, 1])
        cluster.connect(0).switch_policy("memory", False)
        for name in NAMES:
            home.open(name).append(keys(name), [block(key.decode(), 0, 1 << 12) for key in keys(name)])
        written(cluster, 0)
        push_out(cluster, 0, MEMORY_MIB)
        found = sum(reader.prefix_len(keys(name)) == len(keys(name)) for name in NAMES)
        if any(len(reader.read(name)) != len(keys(name)) for name in NAMES):
            raise NoScene("they cannot be read by name either")
    print(f"{found} of {len(NAMES)} sessions were found by their keys")
    return 0 if found == len(NAMES) else 1


if __name__ == "__main__":
    exit_with(main)
