"""Other weights must have another identity, and an engine must not wait for a node that is cut off."""

import json
import os
import shutil
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
import tensorkeel as tk
from support import KIB, MIB, TIMEOUT_S, fresh, until
from tensorkeel.engines import identity
from tensorkeel.engines.context import Context
from tensorkeel.engines.layer import Layer


@pytest.fixture(autouse=True)
def _own_cache(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


def release(folder: Path, weights: bytes) -> Path:
    (folder / "model").mkdir(parents=True)
    (folder / "model/config.json").write_text("{}")
    (folder / "model/weights.bin").write_bytes(weights)
    return folder


def point(link: Path, target: str) -> None:
    link.with_name("draft").symlink_to(target)
    link.with_name("draft").replace(link)


def by_link(root: Path) -> None:
    point(root / "current", "new")


def by_link_and_back(root: Path) -> None:
    (root / "current").rename(root / "earlier")
    point(root / "current", "old")


def by_renaming_a_parent(root: Path) -> None:
    (root / "old").rename(root / "older")
    (root / "new").rename(root / "old")


def by_copying(root: Path) -> None:
    shutil.copy2(root / "new/model/weights.bin", root / "old/model")


def by_adding_an_index(root: Path) -> None:
    (root / "old/model/model.safetensors.index.json").write_text("{}")


@pytest.mark.parametrize(
    "replace", [by_link, by_link_and_back, by_renaming_a_parent, by_copying, by_adding_an_index]
)
def test_files_that_were_replaced_since_they_were_loaded_have_no_identity(
    tmp_path: Path, replace: Callable[[Path], None]
) -> None:
    release(tmp_path / "old", b"old"), release(tmp_path / "new", b"newer")
    point(tmp_path / "current", "old")
    model = tmp_path / "current/model"
    before = identity.stamp(model)
    (model / "engine.log").touch()
    assert identity.weights_since(before, model) == identity.weights_at(tmp_path / "old/model")

    replace(tmp_path)

    assert identity.weights_since(before, model) is None


@pytest.mark.parametrize("name", ["model.safetensors.index.json", "preprocessor_config.json"])
def test_files_that_choose_shards_or_prepare_pictures_count(tmp_path: Path, name: str) -> None:
    model, seen = release(tmp_path, b"weights") / "model", []
    for setting in (1, 2, 1):
        (model / name).write_text(json.dumps({"setting": setting}))
        seen.append(identity.weights_at(model))

    assert seen[0] == seen[2] != seen[1]


@pytest.mark.parametrize("image", ["read-only", "overlaid", "with finer times"])
def test_an_image_with_the_times_of_another_is_not_taken_for_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, image: str
) -> None:
    weights, first = tmp_path / "weights.bin", bytes(16 * MIB)
    second = os.urandom(len(first)) if image == "with finer times" else first[:12345] + b"\1" + first[12346:]
    stat = SimpleNamespace(st_ino=1, st_size=len(first), st_ctime_ns=int(image == "with finer times"))
    mount = SimpleNamespace(f_flag=0 if image == "overlaid" else os.ST_RDONLY)
    monkeypatch.setattr(identity, "os", SimpleNamespace(environ=os.environ, fstat=lambda _: stat))
    monkeypatch.setattr(identity, "statvfs", lambda _: mount, raising=False)
    monkeypatch.setattr(identity, "_TICK_S", 0.0)
    seen = []
    for contents in (first, second, first):
        weights.write_bytes(contents)
        if image == "overlaid":
            monkeypatch.setattr(identity, "_PROCESS", os.urandom(16), raising=False)
        seen.append(identity.weights_at(weights))

    assert seen[0] == seen[2] != seen[1]


def test_puts_that_time_out_are_not_tried_for_a_while_and_hits_go_on(
    shared_cluster: tk.LocalCluster, cache: tk.Cache, namespace: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    (keys, buffers), tried, late = fresh(2), [], 0.0
    cache.put(keys, buffers)

    def unanswered(*_: Any, timeout: float, **__: Any) -> None:
        nonlocal late
        tried.append(timeout)
        late += timeout
        raise tk.Unconfirmed("no answer from the shard")

    def saves(session: str | None = None) -> bool:
        context, new = Context(layer, namespace, 4 * KIB, session), fresh(1)
        context.find(new.keys)
        return context.save(0, *new)

    clock = SimpleNamespace(monotonic=lambda: time.monotonic() + late)
    monkeypatch.setattr("tensorkeel.engines.layer.time", clock)
    with closing(Layer(shared_cluster.socket(0), TIMEOUT_S)) as layer:
        with monkeypatch.context() as cut_off:
            cut_off.setattr(tk.Cache, "put", unanswered)

            assert [saves() for _ in range(3)] == [False] * 3
            assert len(tried) == 1
            assert [block.data for block in Context(layer, namespace, 4 * KIB, None).find(keys)] == buffers
            assert saves("chat")

        late += 2 * TIMEOUT_S
        until(saves)
        assert saves()


def test_weights_that_are_copied_over_a_download_have_another_identity(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (blob := tmp_path / "blobs" / ("a" * 64)).parent.mkdir()
    (snapshot := tmp_path / "snapshot").mkdir()
    monkeypatch.setattr(identity, "_downloaded", lambda *_: snapshot)
    before_download = identity.stamp("acme/model")
    blob.write_bytes(b"downloaded")
    (snapshot / "weights.bin").symlink_to(blob)
    downloaded, before_copy = identity.weights_at(snapshot), identity.stamp("acme/model")
    assert identity.weights_since(before_download, "acme/model") == downloaded

    (snapshot / "weights.bin").write_bytes(b"tuned")

    assert identity.weights_at(snapshot) != downloaded
    assert identity.weights_since(before_copy, "acme/model") is None


def test_no_adapter_finds_what_protocol_10_stored() -> None:
    parts = ["engine", "weights", "float32", "b32", "r0"]
    name = identity.namespace("engine", "weights", dtype="float32", block_tokens=32, rank="0", layout={})

    assert name != "/".join([*parts, identity.digest([parts, {}])])
