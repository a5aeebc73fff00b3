"""On eight hosts with full drives, `drain --evict` of one host evicts about half of the whole cache, where an
eighth had to go.

The drives of the seven that stay are left little more than half full.

A warm cluster cannot be drained in any other way.

Likely cause: seven hosts make every group 3+1, so the drained node cuts every chunk anew and writes all of it
with `Reason::New` (`Reconciler::reason`, crates/node/src/store/disk/reconciler/steps.rs). The other holders
erase their 6+2 fragments of those chunks only when they next retry (`Step::Wait`, `Passes::leave`), and
`Inventory::evict` does not prefer such dead fragments. So they evict live sessions to hold both forms.

The control has nine hosts, so the layout stays.
"""

# Seconds: 45
# Needs: nothing

from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import IS_CONTROL, KIB, NoScene, exit_with


def main():
    count = 9 if IS_CONTROL else 8
    with Cluster(hosts(count, "--memory=4MiB", "--cache-disk=24MiB")) as cluster:
        caches, names = [cluster.cache(host) for host in cluster.flags], [f"s{i}" for i in range(42 * count)]
        for i, name in enumerate(names):
            store(caches[i % count], name, 4, 128 * KIB)
            cluster.written(f"n{i % count}")
        cluster.settled()
        before = sum(cluster.on_disk(name)[0] == 4 for name in names)
        drained = f"n{count - 1}"
        if min(cluster.fill()) < 85 or cluster.command("n0", "drain", drained, "--evict").returncode:
            raise NoScene("the drives were not full, or the drain failed")
        cluster.terminate(drained)
        cluster.settled(12)
        fill, fits = max(cluster.fill()), before * (count - 1) // count
        after = sum(readable(caches[0], name) == 4 for name in names)
        print(
            f"{before} sessions before the drain, and {fits} fit on the hosts that stay: "
            f"{after} are left, on drives {fill}% full"
        )
        return int(after < 0.85 * fits)


if __name__ == "__main__":
    exit_with(main)
