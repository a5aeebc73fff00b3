"""After an upgrade, every user can still read some of a node's files, such as its list of rollouts.

The last release made them with mode 0644. This script gives them that mode while the cluster is stopped.

Cause: mode 0600 is set only when a file is created. `watermark.note` is rewritten in place, and
`declared.json` is replaced only when a rollout changes.

In the control the files keep the modes that this build gave them.
"""

# Seconds: 20
# Needs: nothing

from operated_cluster import Cluster
from scene import IS_CONTROL, exit_with, require, within

FILES = ("watermark", "watermark.note", "declared.json", "members.json", "open-uploads.json")


def main():
    with Cluster(3) as cluster:
        node = cluster[0]
        node.connect().publish("model", "1", {"weights": b"1"})
        node.run("rollout", "model@1")
        cluster.stop()
        paths = [path for name in FILES if (path := node.dir / name).exists()]
        require(paths, "the node has written none of the files")
        node.dir.chmod(0o755)
        for path in [] if IS_CONTROL else paths:
            path.chmod(0o644)

        def readable():
            can_enter = node.dir.stat().st_mode & 0o001
            return [path.name for path in paths if can_enter and path.stat().st_mode & 0o004]

        cluster.start()
        node.connect().publish("model", "2", {"weights": b"2"})
        within(lambda: not readable(), 10)
        left = readable()
    print(f"10 s after a start and a publish, every user can read {left}")
    return int(bool(left))


if __name__ == "__main__":
    exit_with(main)
