"""A node that reaches none of its peers answers 200 on /readyz, and `doctor` calls it ready, while all of its
calls fail.

docs/monitoring.md: /readyz is "200 if turns should be sent here", and `doctor` "fails if the node could not
serve".

host-0 is cut off from the three others, but not from etcd, as when the network between hosts fails and that
of management does not. The others take its shards. Then sessions are opened on it, and /readyz and `doctor`
are asked.
"""

# Seconds: 20

import subprocess
import urllib.error
import urllib.request

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with, within


def readyz(url):
    try:
        return urllib.request.urlopen(f"{url}/readyz", timeout=5).status
    except urllib.error.HTTPError as error:
        return error.code


def main():
    with tk.LocalCluster(
        hosts=4, memory="64MiB", metadata_members=1, binary=BINARY, http="127.0.0.1:0"
    ) as cluster:
        client = cluster.connect(0)
        url, cache = client.status()["url"].rstrip("/"), client.cache(NAMESPACE)
        cache.open("before")
        if readyz(url) != 200:
            raise NoScene("the node was not ready to begin with")
        cluster.partition([0], [1, 2, 3])
        if not within(lambda: client.status()["owned_shards"] == 0, 10):
            raise NoScene("host-0 has kept a shard")
        failed = 0
        for number in range(10):
            try:
                cache.open(f"agent-{number}", timeout=1.5)
            except (tk.Unavailable, tk.Unconfirmed):
                failed += 1
        if failed < 10:
            raise NoScene("host-0 still serves")
        settings = [
            "--socket",
            str(cluster.socket(0)),
            "--data-dir",
            str(cluster.data_dir(0)),
            "--name=host-0",
        ]
        settings += [
            "--etcd-endpoints",
            cluster.metadata.endpoints[0],
            "--listen=127.0.0.1:0",
            "--memory=64MiB",
        ]
        doctor = subprocess.run([BINARY, "doctor", *settings], capture_output=True, timeout=60).returncode
        status = readyz(url)
        print(
            f"10 of 10 opens failed on the cut-off node; then /readyz gave {status} and doctor exited with "
            f"{doctor}"
        )
        return 1 if status == 200 or doctor == 0 else 0


if __name__ == "__main__":
    exit_with(main)
