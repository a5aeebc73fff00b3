"""A reference names a version's contents, whatever etcd has forgotten."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import tensorkeel as tk
from support import until
from tensorkeel.engines.checkout import checkout


def roll_out(cluster: tk.LocalCluster, host: int, version: str) -> subprocess.CompletedProcess[str]:
    program = Path(sys.executable).with_name("tensorkeel")
    flags = [f"--to=host-{host}", f"--socket={cluster.socket(host)}"]
    return subprocess.run([program, "rollout", version, *flags], capture_output=True, text=True)


def test_a_reference_refuses_the_contents_that_its_name_got_after_etcd_lost_its_publish() -> None:
    with tk.LocalCluster(hosts=4, memory="32MiB", metadata_members=1) as cluster:
        for host in 2, 3:
            cluster.kill(host)
        (disk,) = cluster.data_dir(0).parent.rglob("member")
        cluster.metadata.kill()
        old_disk = shutil.copytree(disk, disk.parent.with_name("old-disk"))
        cluster.metadata.restart()
        first = cluster.connect(0).publish("policy", "1", {"weights": b"first"})["reference"]
        assert roll_out(cluster, 0, "policy@1").returncode == 0
        declared = (cluster.data_dir(0) / "declared.json").read_bytes()
        for host in 0, 1:
            cluster.kill(host)
        cluster.metadata.kill()
        shutil.rmtree(disk)
        old_disk.rename(disk)
        cluster.metadata.restart()
        for host in 2, 3:
            cluster.restart(host)
        client = cluster.connect(2)
        second = client.publish("policy", "1", {"weights": b"second"})["reference"]

        for call in (
            lambda: client.weights("policy", first),
            lambda: client.weights("policy", first, shards=["weights"], upcoming=True),
            lambda: client.alias("policy", "latest", first),
            lambda: checkout(client, "policy", first),
        ):
            with pytest.raises(tk.Conflict, match="has the digest"):
                call()
        assert "has the digest" in roll_out(cluster, 2, f"policy@{first}").stderr

        client.alias("policy", "latest", second)
        assert roll_out(cluster, 2, f"policy@{second}").returncode == 0
        for version in "latest", second:
            with client.weights("policy", version) as weights:
                assert bytes(weights.shards["weights"]) == b"second"

        # A rollout by the bare name has kept the digest too.
        cluster.kill(3)
        (cluster.data_dir(3) / "declared.json").write_bytes(declared)
        cluster.restart(3)
        until(lambda: "has the digest" in cluster.log(3))


def test_a_digest_that_is_cut_short_is_refused(client: tk.Client) -> None:
    reference = client.publish("cut-short", "1", {"weights": b"first"})["reference"]

    with pytest.raises(ValueError, match="64 hexadecimal digits"):
        client.weights("cut-short", reference[:-1])
