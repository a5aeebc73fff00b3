"""Each version that is published and deleted stays in `watermark.names`, which nothing ever shortens.

Cause: a node keeps what each name meant, to tell a restored catalog of it. The file is only appended to, and
the node reads all of it at each start. `deleted-versions-grow-for-ever` is the same growth in etcd.
"""

# Seconds: 15
# Needs: nothing

from scene import exit_with, local_cluster


def main():
    with local_cluster(2, "16MiB") as cluster:
        client, sizes = cluster.connect(0), []
        for step in range(1, 301):
            client.publish("policy", str(step), {"weights": b"the same"})
            client.prune("policy", keep_last=1)
            if step % 100 == 0:
                sizes.append(sum(it.stat().st_size for it in cluster.data_dir(0).rglob("watermark.names")))
    print(f"with one version left, the file has {sizes} bytes after each hundred steps")
    return int(sizes[0] < sizes[1] < sizes[2])


if __name__ == "__main__":
    exit_with(main)
