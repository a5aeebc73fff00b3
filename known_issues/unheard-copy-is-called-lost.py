"""A version is listed as lost, and a load gives `Miss`, although a host that nobody has forgotten has it.

docs/weights.md: "A holder that is only down loses nothing: loads then give `Unavailable`."

Steps: after a restore, the two hosts that hold no copy start and run for `repair_after`. One of them lists
and loads the version. With `--handover` there is no restore. Both holders leave by SIGTERM while etcd is
down, and come back with empty disks while the host that has taken their copy is paused.
In both cases the version loads once the missing hosts are there.
"""

# Seconds: 20

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import BINARY, NoScene, block, exit_with, terminate, within

HOSTS = range(4)


def holders(cluster):
    return [host for host in HOSTS if any(cluster.data_dir(host).glob("weights-1/*/*"))]


def load(client):
    try:
        with client.weights("model", "1", timeout=10):
            return "loaded"
    except (tk.Miss, tk.Unavailable) as error:
        return type(error).__name__


def restore(cluster, others):
    """Returns the host to ask, and those that have the files."""
    file, endpoints = cluster.dir / "backup", f"--etcd-endpoints={','.join(cluster.metadata.endpoints)}"
    subprocess.run([BINARY, "metadata", "backup", file, endpoints], check=True, capture_output=True)
    for host in HOSTS:
        cluster.kill(host)
    command = [BINARY, "metadata", "restore", file, "--replace", "--initial-hosts=1", endpoints]
    subprocess.run(command, check=True, capture_output=True)
    for host in others:
        cluster.restart(host)
    time.sleep(4)
    return others[0], holders(cluster)


def hand_over(cluster, others):
    """Returns the host to ask, and those that have the files."""
    leaving = holders(cluster)
    cluster.metadata.kill()
    for host in leaving:
        terminate(cluster, host)
    takers = [host for host in holders(cluster) if host in others]
    if len(takers) != 1:
        raise NoScene(f"{takers} have taken it")
    cluster.pause(takers[0])
    cluster.metadata.restart()
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda host: cluster.restart(host, wipe=True), leaving))
    return next(host for host in others if host not in takers), takers


def main():
    is_handover = "--handover" in sys.argv
    args = [] if is_handover else ["--repair-after=3s"]
    with tk.LocalCluster(len(HOSTS), "32MiB", metadata_members=1, node_args=args) as cluster:
        cluster.connect(0).publish("model", "1", {"weights.bin": block("weights", 0)})
        others = [host for host in HOSTS if host not in holders(cluster)]
        asked, missing = (hand_over if is_handover else restore)(cluster, others)
        client = cluster.connect(asked)
        is_lost, outcome = client.models()[0]["lost"], load(client)
        for host in missing:
            (cluster.resume if is_handover else cluster.restart)(host)
        if not within(lambda: load(client) == "loaded", 30):
            raise NoScene("the version did not come back")
    print(f"while its copy was out of reach, lost was {is_lost}, and the load gave {outcome}")
    return int(is_lost or outcome == "Miss")


if __name__ == "__main__":
    exit_with(main)
