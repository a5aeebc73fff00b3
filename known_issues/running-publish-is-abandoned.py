"""A publish that is sending all the time is given up as abandoned, and fails with `Conflict`.

docs/configuration.md: `abandon_after` is how long an *interrupted* publish can be resumed. Here it is 5 s,
and one shard takes 20 s to cross a slow link. Nobody has deleted or replaced the version, as the error says.

Likely cause: `IdleUploads` (crates/node/src/saves) does not count a file that is still arriving as activity.

The control has the default setting.
"""

# Seconds: 30
# Needs: nothing

import tensorkeel as tk
from scene import IS_CONTROL, MIB, block, exit_with, local_cluster


def main():
    flags = [] if IS_CONTROL else ["--abandon-after=5s"]
    with local_cluster(3, link_rate="1MiB", node_args=flags) as cluster:
        try:
            cluster.connect(1).publish("m", "1", {"w": block("w", 1, 20 * MIB)}, timeout=60)
        except tk.Conflict as error:
            hosts = [host for host in range(3) if "abandoned upload" in cluster.log(host)]
            print(f"{error}; the hosts {hosts} gave it up")
            return 1
    print("it was saved")
    return 0


if __name__ == "__main__":
    exit_with(main)
