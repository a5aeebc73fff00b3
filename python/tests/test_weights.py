"""Weights in memory: shards and tensors, in place."""

import asyncio
import gc
import json
import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import tensorkeel as tk
import tensorkeel.aio
from support import MIB, TIMEOUT_S, until

ARRAYS: dict[str, Any] = {
    "embed.weight": np.arange(24, dtype=np.float32).reshape(2, 3, 4),
    "steps": np.array(7, dtype=np.int64),
    "nothing": np.zeros((0, 3), dtype=np.float16),
}
BFLOAT_ONES = b"\x80\x3f" * 6


def safetensors(tensors: dict[str, tuple[str, tuple[int, ...], bytes]]) -> bytes:
    header, data = {}, b""
    for name, (dtype, shape, contents) in tensors.items():
        header[name] = {"dtype": dtype, "shape": shape, "data_offsets": [len(data), len(data + contents)]}
        data += contents
    text = json.dumps(header).encode()
    text += b" " * (-len(text) % 8)
    return struct.pack("<Q", len(text)) + text + data


DTYPES = {"float32": "F32", "int64": "I64", "float16": "F16"}
FILES = {
    "config.json": b"{}",
    "empty": b"",
    "large.bin": os.urandom(MIB + 1),
    "model-1.safetensors": safetensors(
        {n: (DTYPES[a.dtype.name], a.shape, a.tobytes()) for n, a in ARRAYS.items()}
    ),
    "model-2.safetensors": safetensors({"lm_head.weight": ("BF16", (2, 3), BFLOAT_ONES)}),
}


@pytest.fixture(scope="module", autouse=True)
def _published(shared_cluster: tk.LocalCluster) -> None:
    publisher = shared_cluster.connect(1)
    publisher.publish("tiny", "1", FILES)
    publisher.alias("tiny", "latest", "1")


def test_shards_are_read_only_views_by_name(client: tk.Client) -> None:
    with client.weights("tiny") as model:
        assert (model.version, model.stale) == ("1", False)
        assert {name: bytes(view) for name, view in model.shards.items()} == FILES
        assert model.shards["large.bin"].readonly
        model.wait(verify=True)
        with pytest.raises(KeyError):
            model.shards["absent"]
    with pytest.raises(ValueError, match="released"):
        model.shards["config.json"]


def test_what_does_not_exist_is_a_miss_and_a_bad_name_a_value_error(client: tk.Client) -> None:
    for model, version, shards in [("absent", "1", None), ("tiny", "2", None), ("tiny", "1", ["absent"])]:
        with pytest.raises(tk.Miss):
            client.weights(model, version, shards=shards)
    with pytest.raises(ValueError, match=r"\.\."):
        client.weights("tiny", "1", shards=["../secret"])


def test_tensors_become_arrays_without_a_copy(client: tk.Client) -> None:
    with client.weights("tiny", "1", wait=False) as model:
        assert sorted(model.tensors) == sorted([*ARRAYS, "lm_head.weight"])
        assert "absent" not in model.tensors
        shard = np.frombuffer(model.shards["model-1.safetensors"], np.uint8)
        for name, expected in ARRAYS.items():
            tensor = model.tensors[name]
            assert (tensor.dtype, tensor.shape) == (expected.dtype.name, expected.shape)
            for array in [tensor.numpy(), np.asarray(tensor), np.from_dlpack(tensor)]:
                np.testing.assert_array_equal(array, expected, strict=True)
                assert not array.flags.writeable
                assert np.shares_memory(array, shard) or array.size == 0
        head = model.tensors["lm_head.weight"]
        assert (head.dtype, head.shape, bytes(head.data)) == ("bfloat16", (2, 3), BFLOAT_ONES)


def test_tensors_become_pytorch_tensors_without_a_copy(client: tk.Client) -> None:
    torch = pytest.importorskip("torch")
    with client.weights("tiny", "1") as model:
        head = model.tensors["lm_head.weight"]
        assert torch.equal(head.torch(), torch.ones(2, 3, dtype=torch.bfloat16))
        assert head.torch().data_ptr() == np.frombuffer(head.data, np.uint8).ctypes.data


def test_an_array_keeps_its_model_pinned_and_no_longer(client: tk.Client) -> None:
    with client.weights("tiny", "1") as model:
        array = np.from_dlpack(model.tensors["embed.weight"])
    assert client.status()["pins"] == 1
    np.testing.assert_array_equal(array, ARRAYS["embed.weight"])

    del array
    gc.collect()
    until(lambda: client.status()["pins"] == 0)


def test_some_shards_can_be_awaited_one_by_one(shared_cluster: tk.LocalCluster) -> None:
    async def load() -> None:
        client = await tensorkeel.aio.connect(shared_cluster.socket(2))
        with await client.weights("tiny", "1", shards=["model-2.safetensors", "empty"], wait=False) as model:
            assert list(model.shards) == ["empty", "model-2.safetensors"]
            assert len(await model.shard("empty")) == 0
            assert bytes((await model.tensor("lm_head.weight")).data) == BFLOAT_ONES
            with pytest.raises(tk.Miss):
                await model.tensor("steps")

    asyncio.run(load())


def test_a_trainer_can_free_what_it_has_published(client: tk.Client) -> None:
    torch = pytest.importorskip("torch")
    client.publish("freed", "1", {"w": (tensor := torch.ones(4))})

    tensor.untyped_storage().resize_(0)

    with client.weights("freed", "1") as model:
        assert model.tensors["w"].numpy().tolist() == [1] * 4


def test_a_trainer_can_go_on_while_tensors_that_it_does_not_own_are_published(
    shared_cluster: tk.LocalCluster,
) -> None:
    torch = pytest.importorskip("torch")
    tensor = torch.from_numpy(np.ones(MIB, np.float32))

    async def train() -> None:
        client = await tensorkeel.aio.connect(shared_cluster.socket(0))
        publish = asyncio.create_task(client.publish("stepped", "1", {"w": tensor}, timeout=TIMEOUT_S))
        await asyncio.sleep(0)
        while not publish.done():
            tensor.add_(1)
            await asyncio.sleep(0)
        await publish

    asyncio.run(train())

    with shared_cluster.connect(0).weights("stepped", "1", timeout=TIMEOUT_S) as model:
        assert (model.tensors["w"].numpy() == 1).all()


def test_a_tensor_whose_shard_will_not_come_is_missed_and_not_absent() -> None:
    files = {
        f"{at:02}.safetensors": safetensors({f"w{at}": ("U8", (MIB,), os.urandom(MIB))}) for at in range(16)
    }
    with tk.LocalCluster(hosts=2, memory="64MiB", link_rate="8MB", metadata_members=1) as cluster:
        cluster.connect(0).publish("going", "1", files, timeout=TIMEOUT_S)
        client = cluster.connect(cluster.add_host())
        with client.weights("going", "1", wait=False, timeout=TIMEOUT_S) as model:
            client.delete_version("going", "1", timeout=TIMEOUT_S)

            with suppress(tk.Miss):  # On a busy machine it may have arrived.
                assert "w15" in model.tensors


def test_a_folder_is_published_without_what_only_has_the_name_of_weights(
    client: tk.Client, tmp_path: Path
) -> None:
    pointer = f"version https://git-lfs.github.com/spec/v1\noid sha256:{'0' * 64}\nsize 1000\n"
    (tmp_path / "original").mkdir()
    (tmp_path / "original/model.safetensors").write_text(pointer)
    (tmp_path / "._model.safetensors").write_bytes(b"\0\5\26\7".ljust(4096, b"\0"))
    for _ in ("with no other weights", "with a pointer for the model's own"):
        with pytest.raises(ValueError, match="not a safetensors file"):
            client.publish("cloned", "1", tmp_path)
        (tmp_path / "model.safetensors").write_text(pointer)
    (tmp_path / "model.safetensors").write_bytes(FILES["model-2.safetensors"])

    client.publish("cloned", "1", tmp_path)

    with client.weights("cloned", "1") as model:
        assert list(model.shards) == ["model.safetensors"]
