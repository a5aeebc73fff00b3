"""Calls that are cancelled, interrupted or held up, and handles that outlive what made them."""

import asyncio
import math
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Awaitable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import FrameType

import pytest
import tensorkeel as tk
from support import MIB, fresh, holds, retried, until
from tensorkeel import aio


def test_a_cancelled_free_spares_a_later_session(lone_node: tk.LocalCluster) -> None:
    async def story() -> None:
        cache, contents = (await aio.connect(lone_node.socket(0))).cache("model"), fresh(1)
        lone_node.pause(0)
        # The node takes these in order. The free has ended long before the node begins to create the session.
        opening = asyncio.ensure_future(cache.open("agent"))
        await asyncio.sleep(0)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(cache.free("agent"), 0.05)
        lone_node.resume(0)

        await (await opening).append(*contents)
        assert holds(await cache.read("agent"), contents)

    asyncio.run(story())


async def give_up(call: Awaitable[object]) -> None:
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(call, 0.05)


@pytest.mark.parametrize("call", ["drop", "expire"])
def test_a_cancelled_drop_or_lifetime_spares_a_later_session(
    small_cluster: tk.LocalCluster, call: str
) -> None:
    async def story() -> None:
        client, contents = await aio.connect(small_cluster.socket(0)), fresh(1)
        late, other = client.cache("model"), small_cluster.connect(1).cache("model")
        small_cluster.pause(0)
        await give_up(late.drop(timeout=600) if call == "drop" else late.expire("agent", 600, timeout=600))
        retried(lambda: other.open("agent").append(*contents, at=0))
        small_cluster.resume(0)

        # This takes the same steps, and begins later.
        assert await client.cache("other").drop() == 0
        await client.cache("other").open("agent")
        await client.cache("other").expire("agent", 600)
        assert holds(retried(lambda: other.read("agent")), contents)
        assert [info["retention"] for info in other.sessions()] == ["evictable"]
        until(lambda: small_cluster.connect(0).status()["pins"] == 0)

    asyncio.run(story())


@pytest.mark.parametrize("call", ["delete", "alias"])
def test_a_cancelled_edit_of_the_catalog_undoes_no_later_one(
    small_cluster: tk.LocalCluster, call: str
) -> None:
    async def story() -> None:
        late, other = await aio.connect(small_cluster.socket(0)), small_cluster.connect(1)
        other.publish("tiny", "1", {"file": b"1"})
        small_cluster.pause(0)
        if call == "delete":
            await give_up(late.delete_version("tiny", "1", timeout=600))
            other.publish("tiny", "1", {"file": b"1"})
        else:
            await give_up(late.alias("tiny", "latest", None, timeout=600))
            other.alias("tiny", "latest", "1")
        expected = other.models()
        small_cluster.resume(0)

        # Each of these asks etcd, and begins later.
        for _ in range(20):
            assert await late.models() == expected

    asyncio.run(story())


def test_an_engine_with_another_monotonic_clock_keeps_its_deadlines(lone_node: tk.LocalCluster) -> None:
    unshare = ["unshare", "--user", "--map-current-user", "--time", "--fork"]
    if subprocess.run([*unshare, "true"], check=False).returncode:
        pytest.skip("no time namespace can be made here")
    script = f"import tensorkeel as tk; tk.connect({str(lone_node.socket(0))!r}).status(timeout=30)"

    subprocess.run([*unshare, "--monotonic=-35", sys.executable, "-c", script], check=True)


def test_an_engine_with_another_monotonic_clock_needs_no_proc(lone_node: tk.LocalCluster) -> None:
    unshare = ["unshare", "--map-root-user", "--mount", "--time", "--monotonic=-35", "--fork"]
    unshare += ["sh", "-c", 'mount -t tmpfs tmpfs /proc && exec "$@"', "sh"]
    if subprocess.run([*unshare, "true"], check=False).returncode:
        pytest.skip("no time namespace can be made here")
    script = f"import tensorkeel as tk; tk.connect({str(lone_node.socket(0))!r}).status(timeout=30)"

    subprocess.run([*unshare, sys.executable, "-c", script], check=True)


def test_an_append_that_is_answered_after_ctrl_c_is_safe_to_repeat(lone_node: tk.LocalCluster) -> None:
    session, contents = lone_node.connect().cache("model").open("agent"), fresh(1)
    lengths = []

    def interrupt(*_: object) -> None:
        lengths.append(len(session))
        raise KeyboardInterrupt

    def resume(node: int = lone_node.pid(0)) -> None:
        os.kill(os.getpid(), signal.SIGUSR1)
        os.kill(node, signal.SIGCONT)

    previous, timer = signal.signal(signal.SIGUSR1, interrupt), threading.Timer(0.01, resume)
    lone_node.pause(0)
    try:
        with pytest.raises(KeyboardInterrupt):  # noqa: PT012
            timer.start()
            session.append(*contents)
    finally:
        timer.join()
        signal.signal(signal.SIGUSR1, previous)
    session.append(*contents)

    assert lengths == [0]
    assert holds(session.resolve(), contents)


def test_an_append_that_is_interrupted_on_its_way_out_is_safe_to_repeat(cache: tk.Cache) -> None:
    session, contents = cache.open("agent"), fresh(1)

    def interrupt(_frame: FrameType, event: str, _argument: object) -> None:
        if event == "c_return" and len(session) == 1:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):  # noqa: PT012
        sys.setprofile(interrupt)
        try:
            session.append(*contents)
        finally:
            sys.setprofile(None)
    session.append(*contents)

    assert holds(session.resolve(), contents)


def test_no_other_thread_appends_behind_an_append_that_may_yet_be_interrupted(cache: tk.Cache) -> None:
    session, contents = cache.open("agent"), fresh(1)

    def interrupt(_frame: FrameType, event: str, _argument: object) -> None:
        if event == "c_return" and len(session) == 1:
            with ThreadPoolExecutor() as pool:
                pool.submit(session.append, *fresh(1), timeout=0.2)
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):  # noqa: PT012
        sys.setprofile(interrupt)
        try:
            session.append(*contents)
        finally:
            sys.setprofile(None)
    session.append(*contents)

    assert holds(session.resolve(), contents)


def test_a_handle_means_nothing_to_a_cluster_that_was_founded_later(tmp_path: Path) -> None:
    socket, first, second = tmp_path / "node.sock", fresh(1), fresh(1)
    with tk.LocalCluster(hosts=1, memory="16MiB", metadata_members=1) as cluster:
        socket.symlink_to(cluster.socket(0))
        cache = tk.connect(socket).cache("model")
        old, watch = cache.open("agent"), cache.watch()
        old.append(*first)
        assert list(dict(watch.changes())) == first.keys
    socket.unlink()
    with tk.LocalCluster(hosts=1, memory="16MiB", metadata_members=1) as cluster:
        socket.symlink_to(cluster.socket(0))
        new = tk.connect(socket).cache("model").open("agent")
        new.append(*second)

        assert (len(old.resolve()), list(old.stream()), old.prefix_len(second.keys)) == (0, [], 0)
        with pytest.raises(tk.Moved):
            old.append(*fresh(1), at=0, truncate=True)
        assert holds(new.resolve(), second)
        assert dict(watch.changes()) == {first.keys[0]: None, second.keys[0]: "home"}


def test_a_turn_with_an_endless_fetch_limit_waits_behind_another() -> None:
    with (
        tk.LocalCluster(hosts=2, memory="64MiB", link_rate="40MB", metadata_members=1) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        client, there = cluster.connect(0), cluster.connect(1).cache("model")
        here = client.cache("model").with_fetch_limit(tk.FetchLimit(max=math.inf))
        names = ["first", "second"]
        for name in names:
            there.open(name).append(*fresh(20, MIB))

        list(pool.map(lambda name: here.read(name).release(), names))

        until(lambda: client.status()["pins"] == 0)


def test_a_dead_targets_freeze_ends_for_appends_that_each_wait_only_briefly() -> None:
    options = {"link_rate": "10MB", "metadata_members": 1, "node_args": ["--spare-copies=never"]}
    with (
        tk.LocalCluster(hosts=3, memory="256MiB", **options) as cluster,  # type: ignore[arg-type]
        ThreadPoolExecutor() as pool,
    ):
        cache = cluster.connect(0).cache("model")
        name = next(name for name in map(str, range(999)) if cluster.owner_of("model", name) == 0)

        def outcome(blocks: int, size: int) -> str:
            try:
                session.append(*fresh(blocks, size), at=2, truncate=True, timeout=0.15)
            except (tk.Unavailable, tk.Unconfirmed, tk.Moved) as error:
                return repr(error)
            return "done"

        session = cache.open(name)
        session.append(*fresh(2, MIB))
        move = pool.submit(cache.move, name, "host-1")
        # The target never catches up with these, so it holds them off in the end.
        until(lambda: "being moved" in outcome(4, MIB) or move.done())
        cluster.kill(1)

        until(lambda: not outcome(1, 1).startswith("Un"))
