"""A prune deletes a version that an engine serves from its own copy, and would need for a restart.

A node knows only which versions are open or rolled out. This engine has copied its weights and released them.
"""

# Seconds: 5
# Needs: nothing

import tensorkeel as tk
from scene import BINARY, exit_with


def main():
    with tk.LocalCluster(hosts=2, binary=BINARY, memory="16MiB", metadata_members=1) as cluster:
        trainer = cluster.connect(0)
        for version in "12":
            trainer.publish("policy", version, {"weights": version.encode()})
        with cluster.connect(1).weights("policy", "1") as weights:
            served = bytes(weights.shards["weights"])
        deleted = trainer.prune("policy", keep_last=1)
    print(f"the engine serves {served!r}, and the prune deleted {deleted}")
    return int("1" in deleted)


if __name__ == "__main__":
    exit_with(main)
