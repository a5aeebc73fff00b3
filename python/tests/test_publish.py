"""Publishing from each kind of source, judged by what an engine on another host then loads."""

import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3  # type: ignore[import-untyped]
import numpy as np
import pytest
import tensorkeel as tk
from support import KIB, MIB, until


def checkpoint() -> dict[str, bytes]:
    """A model in Hugging Face's layout. Its weights take several reads of any source."""
    header = json.dumps({"w": {"dtype": "U8", "shape": [9, MIB], "data_offsets": [0, 9 * MIB]}}).encode()
    return {
        "config.json": b'{"model_type": "llama"}',
        "model.safetensors": struct.pack("<Q", len(header)) + header + os.urandom(9 * MIB),
        "tokenizer/vocab 1.txt": os.urandom(KIB),
        "empty": b"",
    }


def loaded(cluster: tk.LocalCluster, model: str, version: str, host: int = 2) -> dict[str, bytes]:
    with cluster.connect(host).weights(model, version) as weights:
        return {name: bytes(shard) for name, shard in weights.shards.items()}


@pytest.fixture
def model(request: pytest.FixtureRequest) -> str:
    return str(request.node.name)


@pytest.fixture
def s3_endpoint(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    """A real S3 server in a process of its own, and the variables that lead to it."""
    log = tmp_path / "s3.log"
    command = [sys.executable, "-m", "moto.server", "--host=127.0.0.1", "--port=0"]
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as server:
        try:
            address = re.compile(r"http://127\.0\.0\.1:\d+(?=\D)")
            until(lambda: address.search(log.read_text()))
            endpoint = address.findall(log.read_text())[0]
            for name, value in {
                "ENDPOINT_URL": endpoint,
                "ACCESS_KEY_ID": "a",
                "SECRET_ACCESS_KEY": "b",
            }.items():
                monkeypatch.setenv(f"AWS_{name}", value)
            monkeypatch.setenv("NO_PROXY", "127.0.0.1")
            yield endpoint
        finally:
            server.kill()


def test_a_folder_is_saved_with_its_links_followed(
    shared_cluster: tk.LocalCluster, client: tk.Client, model: str, tmp_path: Path
) -> None:
    files, folder = checkpoint(), tmp_path / "snapshot"
    for number, (name, contents) in enumerate(files.items()):
        (tmp_path / str(number)).write_bytes(contents)
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).symlink_to(tmp_path / str(number))
    seen: list[tuple[str, int, int]] = []

    report = client.publish(model, "1", folder, progress=lambda *step: seen.append(step))

    total = sum(map(len, files.values()))
    assert (report["shards"], report["bytes"], report["sent_bytes"]) == (4, total, total)
    assert list(dict.fromkeys(stage for stage, _, _ in seen)) == ["hashing", "saving", "committing"]
    assert seen[-1][1:] == (total, total)
    assert loaded(shared_cluster, model, "1") == files
    assert client.publish(model, "1", files)["digest"] == report["digest"]


def test_a_prefix_in_s3_is_saved(
    shared_cluster: tk.LocalCluster, client: tk.Client, model: str, s3_endpoint: str
) -> None:
    files, s3 = checkpoint(), boto3.client("s3", endpoint_url=s3_endpoint, region_name="us-east-1")
    s3.create_bucket(Bucket="models")
    for name, contents in {**files, "": b"", "tokenizer/": b"", "logs/": b""}.items():
        s3.put_object(Bucket="models", Key=f"smol/v1/{name}", Body=contents)
    s3.put_object(Bucket="models", Key="smol/v10/other", Body=b"not under the prefix")

    client.publish(model, "1", "s3://models/smol/v1/")

    assert loaded(shared_cluster, model, "1") == files
    for url, why in [("s3://models/nothing", "shards, not 0"), ("ftp://models/smol", "s3://bucket")]:
        with pytest.raises(ValueError, match=why):
            client.publish(model, "2", url)


def test_an_alias_moves_and_a_version_is_deleted(
    shared_cluster: tk.LocalCluster, client: tk.Client, model: str
) -> None:
    array = np.arange(1000, dtype=np.float32)
    client.publish(model, "1", {"a": array, "b": b"old"})
    assert client.publish(model, "2", {"a": array, "b": b"new"})["sent_bytes"] == 3
    client.alias(model, "latest", "1")
    assert loaded(shared_cluster, model, "latest")["b"] == b"old"

    client.alias(model, "latest", "2")
    client.delete_version(model, "1")

    assert loaded(shared_cluster, model, "latest") == {"a": array.tobytes(), "b": b"new"}
    listed = [(it["version"], it["aliases"], it["saved"]) for it in client.models() if it["model"] == model]
    assert listed == [("2", ["latest"], True)]
    with pytest.raises(tk.Miss):
        loaded(shared_cluster, model, "1")
    with pytest.raises(tk.Conflict):
        client.publish(model, "1", {"a": b"other contents"})


def test_writers_give_tensors_and_files_by_name(
    shared_cluster: tk.LocalCluster, client: tk.Client, model: str
) -> None:
    client.publish(model, "1", checkpoint())
    with client.weights(model, "1") as first:
        tensor = first.tensors["w"]
    parts: list[dict[str, object]] = [{"layer.w": tensor}, {"config.json": b"{}"}, {}]

    def write(rank: int) -> object:
        writer = shared_cluster.connect(rank % 2)
        return writer.publish(model, "2", parts[rank], writer=rank, writers=3, attempt="a", timeout=60)[
            "digest"
        ]

    with ThreadPoolExecutor(3) as pool:
        digests = set(pool.map(write, range(3)))

    assert digests == {client.publish(model, "3", parts[0] | parts[1])["digest"]}
    with client.weights(model, "2") as second:
        copy = second.tensors["layer.w"]
        assert (copy.dtype, copy.shape, copy.data) == (tensor.dtype, tensor.shape, tensor.data)
    for writer, writers, attempt in [(0, 2, None), (None, 2, "a"), (2, 2, "a"), (0, 0, "a"), (0, 1025, "a")]:
        with pytest.raises(ValueError, match="writers"):
            client.publish(model, "4", parts[1], writer=writer, writers=writers, attempt=attempt)


def test_a_prune_keeps_the_last_versions(client: tk.Client, model: str) -> None:
    for step in range(8, 12):
        client.publish(model, str(step), {"a": b"%d" % step})
    for count in [0, -1]:
        with pytest.raises(ValueError, match=r"at least|a number"):
            client.prune(model, keep_last=count)

    assert client.prune(model, keep_last=2) == ["8", "9"]

    assert [it["version"] for it in client.models() if it["model"] == model] == ["10", "11"]
    with pytest.raises(tk.Miss):
        client.prune(model + "-mistyped", keep_last=2)


def test_a_prune_spares_the_version_that_a_living_process_has_loaded_last(
    small_cluster: tk.LocalCluster,
) -> None:
    trainer, socket = small_cluster.connect(0), small_cluster.socket(1)
    for version in "12345":
        trainer.publish("m", version, {"a": version.encode()})
    code = f"import tensorkeel; tensorkeel.connect({str(socket)!r}).weights('m', '1').release()"
    subprocess.run([sys.executable, "-c", code], check=True)
    for version in "23":
        tk.connect(socket).weights("m", version).release()
    with pytest.raises(KeyError), tk.connect(socket).weights("m", "4") as refused:
        refused.shards["absent"]

    assert trainer.prune("m", keep_last=1) == ["1", "2", "4"]


def test_a_prune_spares_what_an_engine_uses_that_is_stopped_while_its_node_restarts(
    small_cluster: tk.LocalCluster,
) -> None:
    trainer = small_cluster.connect(0)
    for version in "1234":
        trainer.publish("m", version, {"a": version.encode()})
    code = f"""
import tensorkeel
client = tensorkeel.connect({str(small_cluster.socket(2))!r})
still_open = client.weights("m", "1")
client.weights("m", "2").release()
print(flush=True)
input()
"""
    with subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as it:
        try:
            assert it.stdout
            assert it.stdout.readline()
            it.send_signal(signal.SIGSTOP)
            small_cluster.restart(2)
            small_cluster.wait_ready()

            assert trainer.prune("m", keep_last=1) == ["3"]
        finally:
            it.kill()

    assert trainer.prune("m", keep_last=1) == ["1", "2"]


def test_a_process_that_can_no_longer_connect_loads_weights_and_prunes_spare_them(
    small_cluster: tk.LocalCluster, tmp_path: Path
) -> None:
    trainer, socket = small_cluster.connect(0), tmp_path / "socket"
    for version in "123":
        trainer.publish("m", version, {"a": version.encode()})
    socket.symlink_to(small_cluster.socket(1))
    engine = tk.connect(socket)
    socket.unlink()

    for version in "12":
        engine.weights("m", version).release()

    assert trainer.prune("m", keep_last=1) == ["1"]


def test_an_interrupted_publish_is_invisible_and_resumes(client: tk.Client, model: str) -> None:
    files = {f"{number}.bin": os.urandom(MIB) for number in range(32)}

    def interrupt(stage: str, done_bytes: int, total_bytes: int) -> None:
        if stage == "saving" and done_bytes > total_bytes // 4:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        client.publish(model, "1", files, progress=interrupt)
    with pytest.raises(tk.Miss):
        client.weights(model, "1")

    assert client.publish(model, "1", files)["sent_bytes"] <= 16 * MIB


def test_a_publish_whose_callback_raises_at_the_last_moment_stays_invisible(
    client: tk.Client, model: str
) -> None:
    def veto(stage: str, done: int, total: int) -> None:
        if stage == "committing":
            raise RuntimeError

    with pytest.raises(RuntimeError):
        client.publish(model, "1", {"w": b"vetoed"}, progress=veto)

    # Had the first been told to commit, it would have done so long before this one has saved its shard.
    client.publish(model, "2", {"w": b"later"})
    assert [it["version"] for it in client.models() if it["model"] == model and it["saved"]] == ["2"]


def test_an_object_that_is_replaced_in_s3_is_not_saved_cut_short(
    client: tk.Client, model: str, s3_endpoint: str
) -> None:
    s3 = boto3.client("s3", endpoint_url=s3_endpoint, region_name="us-east-1")
    s3.create_bucket(Bucket="replaced")
    for number in range(10):
        s3.put_object(Bucket="replaced", Key=f"{number}.bin", Body=b"old")

    def replace(*_: object) -> None:
        s3.put_object(Bucket="replaced", Key="9.bin", Body=b"a longer one")

    with pytest.raises(ValueError, match=r"9\.bin changed"):
        client.publish(model, "1", "s3://replaced", progress=replace)


def test_bad_sources_are_refused(client: tk.Client, model: str, tmp_path: Path) -> None:
    cut_short = {"model.safetensors": checkpoint()["model.safetensors"][:-1]}
    cases: list[tuple[dict[str, bytes] | Path, str]] = [
        (cut_short, "not a safetensors file"),
        ({"../a": b"x"}, "shard name"),
        (tmp_path, "shards, not 0"),
        (tmp_path / "absent", "cannot read"),
    ]
    for source, why in cases:
        with pytest.raises(ValueError, match=why):
            client.publish(model, "1", source)
    for wrong in [7, {"a": "text"}, {1: b"x"}]:
        with pytest.raises(TypeError):
            client.publish(model, "1", wrong)  # type: ignore[arg-type]


def test_a_version_loads_after_either_holder_is_wiped(small_cluster: tk.LocalCluster) -> None:
    files = checkpoint()
    small_cluster.connect(0).publish("smol", "1", files)
    for host in range(3):
        until(lambda: settled_copies(small_cluster) == 2 * len(files))
        small_cluster.restart(host, wipe=True)
        assert loaded(small_cluster, "smol", "1", host) == files


def test_a_version_without_a_copy_is_listed_as_lost(small_cluster: tk.LocalCluster) -> None:
    small_cluster.connect(0).publish("smol", "1", {"w": b"weights"})
    assert [(it["saved"], it["lost"]) for it in small_cluster.connect(0).models()] == [(True, False)]

    small_cluster.stop()
    for host in range(3):
        shutil.rmtree(small_cluster.data_dir(host) / "weights-1", ignore_errors=True)
    small_cluster.start()

    client = small_cluster.connect(0)
    until(lambda: [(it["saved"], it["lost"]) for it in client.models()] == [(False, True)])
    with pytest.raises(tk.Miss):
        client.weights("smol", "1")


def settled_copies(cluster: tk.LocalCluster) -> int:
    statuses = [cluster.connect(host).status() for host in range(3)]
    return sum(status["saved_shards"] - status["unsettled_shards"] for status in statuses)


def test_a_step_is_sent_as_its_changes_to_a_host_that_waits_for_it(shared_cluster: tk.LocalCluster) -> None:
    trainer, replica, weights = (
        shared_cluster.connect(0),
        shared_cluster.connect(1),
        bytearray(os.urandom(1 << 20)),
    )
    trainer.publish("stepping", "1", {"w": weights})
    weights[::1000] = bytes(len(weights[::1000]))

    with ThreadPoolExecutor() as pool:
        upcoming = pool.submit(replica.weights, "stepping", "2", upcoming=True, timeout=300)
        assert trainer.publish("stepping", "2", {"w": weights}, base="1", timeout=300)["sent_bytes"] < 5000

    assert upcoming.result().shards["w"] == weights
    with pytest.raises(tk.Miss, match="the base stepping@9"):
        trainer.publish("stepping", "3", {"w": weights}, base="9")


def test_a_patch_of_weights_that_changed_after_they_were_hashed_is_not_saved(
    shared_cluster: tk.LocalCluster,
) -> None:
    trainer, weights = shared_cluster.connect(0), bytearray(os.urandom(1 << 20))
    trainer.publish("hasty", "1", {"w": weights})
    weights[0] ^= 1

    def go_on_training(stage: str, *_: int) -> None:
        weights[9] ^= stage == "hashing"

    with pytest.raises(ValueError, match="changed while it was being published"):
        trainer.publish("hasty", "2", {"w": weights}, base="1", progress=go_on_training, timeout=300)
