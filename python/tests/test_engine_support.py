"""What the engines' adapters share, as far as it needs no engine."""

import hashlib
import os
import shutil
import subprocess
import sys
import threading
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import numpy
import pytest
import tensorkeel as tk
from support import KIB, MIB, TIMEOUT_S, fresh, until
from tensorkeel.engines import identity, tenants
from tensorkeel.engines.checkout import checkout, open_weights
from tensorkeel.engines.context import Context
from tensorkeel.engines.joined import Joined
from tensorkeel.engines.layer import Layer


@pytest.fixture(autouse=True)
def _own_cache(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    folder = tmp_path / "model"
    folder.mkdir()
    (folder / "config.json").write_text("{}")
    (folder / "weights.bin").write_bytes(b"first")
    return folder


def test_weights_are_known_by_their_contents_and_not_by_their_place(folder: Path, tmp_path: Path) -> None:
    first, weights = identity.weights_at(folder), folder / "weights.bin"
    assert identity.weights_at(shutil.copytree(folder, tmp_path / "copy")) == first

    before = weights.stat()
    weights.write_bytes(b"other")
    os.utime(weights, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert identity.weights_at(folder) != first

    weights.unlink()
    with pytest.raises(ValueError, match="no weights"):
        identity.weights_at(folder)


def test_a_file_server_with_a_slow_clock_hides_no_change(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    weights, (first, second) = tmp_path / "weights.bin", (bytes([n]) * 16 * MIB for n in range(2))
    weights.write_bytes(first)
    # Both writes fall in one tick of a clock that is years behind.
    stat = SimpleNamespace(st_ino=1, st_size=len(first), st_ctime_ns=0)
    monkeypatch.setattr(identity, "os", SimpleNamespace(environ=os.environ, fstat=lambda _: stat))
    writer = threading.Timer(0.3, weights.write_bytes, [second])
    writer.start()
    identity.weights_at(weights)
    writer.join()

    assert identity.weights_at(weights) == hashlib.sha256(second).hexdigest()[:32]
    assert len(list((identity.cache_dir() / "hashes").iterdir())) == 1


def test_everything_that_decides_the_bytes_decides_the_namespace() -> None:
    base: dict[str, Any] = {"engine": "e", "weights": "w" * 999, "dtype": "f16", "rank": "0", "layout": [1]}
    base["block_tokens"] = 16
    changes: dict[str, Any] = {
        "engine": "f",
        "weights": "w" * 1000,
        "dtype": "bf16",
        "rank": "1",
        "layout": [2],
        "block_tokens": 8,
    }

    names = {identity.namespace(**base | {name: value}) for name, value in changes.items()}

    assert len(names | {identity.namespace(**base)}) == len(changes) + 1
    assert max(map(len, names)) <= 512


def test_a_checkout_keeps_its_version_when_the_alias_moves(client: tk.Client, folder: Path) -> None:
    client.publish("checked-out", "1", folder)
    client.alias("checked-out", "latest", "1")
    old = checkout(client, "checked-out")
    (folder / "weights.bin").write_bytes(b"other")
    client.publish("checked-out", "2", folder)
    client.alias("checked-out", "latest", "2")

    new = checkout(client, "checked-out")

    assert sorted(file.name for file in old.iterdir()) == ["config.json", "tensorkeel.json"]
    assert bytes(open_weights(client, old).shards["weights.bin"]) == b"first"
    assert bytes(open_weights(client, new).shards["weights.bin"]) == b"other"
    assert identity.weights_at(old) != identity.weights_at(new)
    assert checkout(client, "checked-out", "1") == old


@pytest.mark.parametrize("own", ["model.safetensors", "pytorch_model.bin", "head/side.bin"])
def test_a_checkouts_marker_does_not_hide_a_folders_own_weights(
    client: tk.Client, folder: Path, tmp_path: Path, own: str
) -> None:
    (folder / "head").mkdir()
    for name in ("model.safetensors", "head/side.bin"):
        (folder / name).write_bytes((2).to_bytes(8, "little") + b"{}")
    client.publish(model := f"copied-{Path(own).stem}", "1", folder)
    copy = shutil.copytree(checkout(client, model, "1"), tmp_path / "copy")
    assert (copy / "head/side.bin").exists()
    open_weights(client, copy).release()
    published = identity.weights_at(copy)

    (copy / own).write_bytes(b"retrained!")

    with pytest.raises(ValueError, match=f"weights of its own.*{own}"):
        open_weights(client, copy)
    assert identity.weights_at(copy) != published


def test_the_checkouts_of_deleted_versions_go_unless_a_process_uses_them(
    shared_cluster: tk.LocalCluster, client: tk.Client, folder: Path
) -> None:
    made = []
    for step in range(8):
        client.publish("steps", str(step), folder)
        arguments = [f"steps@{step}", "--socket", str(shared_cluster.socket(0))]
        command = [sys.executable, "-c", "from tensorkeel.engines.checkout import main; main()", *arguments]
        made.append(Path(subprocess.check_output(command, text=True).strip()))
        if step == 0:
            open_weights(client, made[0]).release()
        if step != 2:
            client.delete_version("steps", str(step))

    assert [step for step, it in enumerate(made) if not it.exists()] == [1, 3]


def test_a_checkout_is_as_open_as_any_new_folder(client: tk.Client, folder: Path) -> None:
    client.publish("open", "1", folder)
    umask = os.umask(0o027)
    try:
        made = checkout(client, "open", "1")
    finally:
        os.umask(umask)

    assert made.stat().st_mode & 0o777 == 0o750
    assert list(made.parent.iterdir()) == [made]


def test_a_checkout_without_etcd_is_served_with_a_warning(
    folder: Path, caplog: pytest.LogCaptureFixture
) -> None:
    with tk.LocalCluster(hosts=2, memory="16MiB", metadata_members=1) as cluster:
        client = cluster.connect(0)
        client.publish("stale", "1", folder)
        client.alias("stale", "latest", "1")
        cluster.metadata.kill()

        assert bytes(open_weights(client, checkout(client, "stale")).shards["weights.bin"]) == b"first"

    assert caplog.text.count("etcd did not answer") == 2


@pytest.mark.parametrize("session", [None, "chat"])
def test_a_context_finds_what_another_host_saved_and_leaves_no_gap(
    shared_cluster: tk.LocalCluster, namespace: str, session: str | None
) -> None:
    keys, buffers = fresh(4)
    with (
        closing(Layer(shared_cluster.socket(0), TIMEOUT_S)) as here,
        closing(Layer(shared_cluster.socket(1), TIMEOUT_S)) as there,
    ):
        writer = Context(here, namespace, 4 * KIB, session)
        assert writer.find(keys) == []
        assert writer.save(0, keys[:2], buffers[:2])
        assert not writer.save(3, keys[3:], buffers[3:])

        assert [block.data for block in Context(there, namespace, 4 * KIB, session).find(keys)] == buffers[:2]
        assert Context(there, namespace, 8 * KIB, session).find(keys) == []


def test_a_context_finds_its_session_while_no_shard_has_a_quorum(small_cluster: tk.LocalCluster) -> None:
    keys, buffers = fresh(3)
    with closing(Layer(small_cluster.socket(0), TIMEOUT_S)) as layer:
        first = Context(layer, "model", 4 * KIB, "chat")
        assert first.find(keys) == []
        assert first.save(0, keys, buffers)
        small_cluster.pause(1)
        small_cluster.pause(2)

        assert [block.data for block in Context(layer, "model", 4 * KIB, "chat").find(keys)] == buffers


def test_a_context_whose_session_cannot_be_opened_still_finds_by_keys(
    shared_cluster: tk.LocalCluster, cache: tk.Cache, namespace: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    keys, buffers = fresh(2)
    cache.put(keys, buffers)
    monkeypatch.setattr(tk.Cache, "turn", Mock(side_effect=tk.Unavailable("no owner")))
    with closing(Layer(shared_cluster.socket(0), TIMEOUT_S)) as layer:
        context = Context(layer, namespace, 4 * KIB, "chat")

        assert [block.data for block in context.find(keys)] == buffers
        assert not context.accepts(2)


@pytest.mark.parametrize("name", ["x" * 513, "", "\ud800", "~chain/" + "0" * 16], ids=range(4))
def test_a_name_that_no_session_can_have_counts_as_none(
    shared_cluster: tk.LocalCluster, namespace: str, name: str
) -> None:
    keys, buffers = fresh(2)
    with closing(Layer(shared_cluster.socket(0), TIMEOUT_S)) as layer:
        writer = Context(layer, namespace, 4 * KIB, name)
        assert writer.find(keys) == []
        assert writer.save(0, keys, buffers)

        for writes in (True, False):
            reader = Context(layer, namespace, 4 * KIB, name, writes=writes)
            assert [block.data for block in reader.find(keys)] == buffers
            assert reader.session is None


def test_a_context_that_only_reads_fences_nobody_off(shared_cluster: tk.LocalCluster, namespace: str) -> None:
    keys, buffers = fresh(2)
    with (
        closing(Layer(shared_cluster.socket(0), TIMEOUT_S)) as here,
        closing(Layer(shared_cluster.socket(1), TIMEOUT_S)) as there,
    ):
        writer = Context(here, namespace, 4 * KIB, "chat")
        reader = Context(there, namespace, 4 * KIB, "chat", writes=False)
        assert reader.find(keys) == writer.find(keys) == []

        for at in range(2):
            assert writer.save(at, [keys[at]], [buffers[at]])
            assert [block.data for block in reader.find(keys)] == buffers[: at + 1]
        assert not reader.save(0, keys, buffers)


def test_a_context_without_a_session_names_the_key_that_each_put_follows(
    shared_cluster: tk.LocalCluster, namespace: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    keys, buffers = fresh(5)
    followed, put = [], tk.Cache.put

    def recorded(*arguments: Any, after: bytes | None = None, **options: Any) -> list[bytes]:
        followed.append(after)
        return put(*arguments, after=after, **options)

    monkeypatch.setattr(tk.Cache, "put", recorded)
    with closing(Layer(shared_cluster.socket(0), TIMEOUT_S)) as layer:
        for prompt, start, end in [(1, 0, 2), (3, 2, 5)]:
            turn = Context(layer, namespace, 4 * KIB, None)
            assert len(turn.find(keys[:prompt])) == start
            for at in range(start, end):
                assert turn.save(at, [keys[at]], [buffers[at]])

    assert followed == [None, *keys[:-1]]


def test_a_layer_misses_while_its_node_is_down_and_then_follows_it(lone_node: tk.LocalCluster) -> None:
    keys, buffers = fresh(1)
    lone_node.kill(0)
    with closing(Layer(lone_node.socket(0), TIMEOUT_S)) as layer:
        assert layer.attempt("down", lambda cache: cache.put(keys, buffers)) is None

        lone_node.restart(0)
        until(lambda: layer.attempt("up", lambda cache: cache.put(keys, buffers)))

        blocks, arena = layer.attempt("up", lambda cache: cache.resolve(keys)), layer.arena
        assert blocks
        assert arena
        assert 0 <= numpy.from_dlpack(blocks[0]).ctypes.data - arena.address < arena.size


def test_what_the_node_calls_invalid_is_a_miss_too(
    shared_cluster: tk.LocalCluster, namespace: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def of_another_release(*_: object, **__: object) -> None:
        raise ValueError("the engine speaks protocol version 1 and the node 2")

    with closing(Layer(shared_cluster.socket(0), TIMEOUT_S)) as layer:
        assert Context(layer, namespace, KIB, "a name that a user chose" * 100).find([b"key"]) == []

        with monkeypatch.context() as upgraded:
            upgraded.setattr(tk.Client, "status", of_another_release)
            until(lambda: layer.arena is None)
            with closing(Layer(shared_cluster.socket(0), TIMEOUT_S)) as newcomer:
                assert newcomer.arena is None

        until(lambda: layer.arena is not None)


def test_a_name_that_has_come_to_mean_other_weights_shares_neither_checkout_nor_cache(
    client: tk.Client, folder: Path
) -> None:
    client.publish("reused", "1", folder)
    old = checkout(client, "reused", "1")
    (folder / "weights.bin").write_bytes(b"other")
    # As after a restore from a backup that lacked the version.
    with tk.LocalCluster(hosts=2, memory="16MiB") as restored:
        client = restored.connect(0)
        client.publish("reused", "1", folder)

        assert identity.weights_at(checkout(client, "reused", "1")) != identity.weights_at(old)
        with pytest.raises(ValueError, match="other contents"):
            open_weights(client, old)


def test_a_tenants_checkpoint_goes_with_its_own_session(lone_node: tk.LocalCluster) -> None:
    plain, acme = (lone_node.connect().cache("model", tenant=name) for name in (None, "acme"))
    keys, buffers = fresh(2, KIB)
    with closing(Layer(lone_node.socket(0), TIMEOUT_S)) as layer:
        context = Context(layer, tenants.namespace_of("acme", "model"), KIB, "agent")
        context.find([b"prompt"])
        assert context.save_checkpoint(0, keys, buffers, is_latest=False)

    plain.free("agent")
    assert (len(plain.resolve(keys)), len(acme.resolve(keys))) == (0, 2)
    acme.free("agent")
    assert len(acme.resolve(keys)) == 0


def test_a_host_that_is_cut_off_gives_its_engines_no_tenants_blocks(small_cluster: tk.LocalCluster) -> None:
    keys = [b"first", b"second"]

    def found(tenant: str | None) -> list[int]:
        namespace = tenants.namespace_of(tenant, "model")
        with_session, without = (Context(layer, namespace, KIB, name) for name in ("agent", None))
        state = without.checkpoint(0, keys, may_be_state=False)
        return [len(with_session.find(keys)), len(without.find(keys)), len(state or ())]

    caches = [small_cluster.connect().cache("model", tenant=name) for name in (None, "acme")]
    for cache in caches:
        cache.put(keys, [bytes(KIB)] * 2)
    with closing(Layer(small_cluster.socket(0), TIMEOUT_S)) as layer:
        assert found("acme") == [2, 2, 2]

        small_cluster.isolate(0)
        until(lambda: all(cache.resolve(keys).stale for cache in caches))

        assert (found(None), found("acme")) == ([2, 2, 2], [0, 0, 0])


def test_a_salt_that_fails_to_name_a_tenant_is_not_taken_for_none(caplog: pytest.LogCaptureFixture) -> None:
    assert not any(map(tenants.is_malformed, [None, "", "tenant", "tenant:a", "tenant:a:b/c d"]))
    assert not caplog.text
    assert all(
        map(tenants.is_malformed, ["tenant:", "tenant:a b:hidden", "tenant:a\n", "tenant:" + "a" * 65])
    )
    assert all(map(tenants.is_malformed, ["Tenant:a", "TENANT:a:hidden", " tenant:a", "tenant : a"]))
    assert "cache_salt" in caplog.text
    assert "hidden" not in caplog.text


def test_a_context_ends_at_a_block_of_another_size_or_key(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    keys, buffers = fresh(4)
    shared_cluster.connect(0).cache(namespace).open("chat").append(keys, [*buffers[:2], b"short", buffers[3]])
    with closing(Layer(shared_cluster.socket(0), TIMEOUT_S)) as layer:
        for writes in (False, True):
            context = Context(layer, namespace, 4 * KIB, "chat", writes=writes)
            assert [block.data for block in context.find(tk.Keys(keys))] == buffers[:2]
            assert [block.data for block in context.find([keys[0], b"other", keys[2]])] == buffers[:1]


def test_joined_answers_are_indexed_as_one_list(shared_cluster: tk.LocalCluster, namespace: str) -> None:
    (keys, buffers), cache = fresh(7), shared_cluster.connect(0).cache(namespace)
    cache.put(keys, buffers)
    joined = Joined([(cache.resolve(keys), range(3)), (cache.resolve(keys), range(0))])
    joined.extend(Joined([(cache.resolve(keys[2:]), range(1, 5))]))

    assert [block.key for block in joined] == [joined[at - 7].key for at in range(7)] == keys
    for part in (slice(start, stop, step) for start in range(9) for stop in range(9) for step in (1, -2)):
        assert [block.key for block in joined[part]] == keys[part]
