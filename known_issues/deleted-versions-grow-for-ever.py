"""Each version that is published and deleted leaves keys in etcd, so a training loop grows it without a
bound.

Cause: a deleted version's name is kept, so that it is never given other contents. A backup reads all keys in
one request.
"""

# Seconds: 15
# Needs: nothing

from etcd_api import etcd, text
from scene import (
    exit_with,
    local_cluster,
)


def main():
    with local_cluster(2, "16MiB") as cluster:
        client, counts = cluster.connect(0), []
        for step in range(1, 301):
            client.publish("policy", str(step), {"weights": b"the same"})
            client.prune("policy", keep_last=1)
            if step % 100 == 0:
                everything = {"key": text(b"\0"), "range_end": text(b"\0"), "count_only": True}
                counts.append(int(etcd(cluster, "kv/range", **everything)["count"]))
    print(f"with one version left, etcd has {counts} keys after each hundred steps")
    return int(counts[2] - counts[0] >= 200)


if __name__ == "__main__":
    exit_with(main)
