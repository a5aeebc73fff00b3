"""Following what a node holds."""

import asyncio
import contextlib
import os
import random
import re
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NoReturn

import pytest
import tensorkeel as tk
from support import KIB, MIB, fresh, retried, until
from tensorkeel import aio
from tensorkeel.aio._loop import complete


class Follower:
    """Adds up the changes of a watch, and checks that each is one."""

    def __init__(self, cache: tk.Cache) -> None:
        self.watch = cache.watch()
        self._tiers: dict[bytes, str] = {}

    def tiers(self, timeout: float | None = None) -> dict[bytes, str]:
        for key, tier in self.watch.changes(timeout=timeout):
            assert self._tiers.pop(key, None) != tier
            if tier:
                self._tiers[key] = tier
        return self._tiers

    def comes_to(self, keys: list[bytes], tier: str = "") -> None:
        until(lambda: self.tiers() == dict.fromkeys(keys, tier))


def cluster_with(disk: str | None = None) -> tk.LocalCluster:
    cluster = tk.LocalCluster(3, "16MiB", disk=disk, metadata_members=1, node_args=["--spare-copies=never"])
    for host in range(3):
        cluster.connect(host).switch_policy("memory", False)
        cluster.connect(host).switch_policy("sessions", False)
    return cluster


@pytest.fixture
def cluster() -> Iterator[tk.LocalCluster]:
    with cluster_with() as cluster:
        yield cluster


def push_out(client: tk.Client) -> None:
    """Has the node evict all that it holds, for something in another namespace."""
    client.cache("filler").open("filler").append(*fresh(1, 16 * MIB))
    client.cache("filler").free("filler")


def test_it_follows_a_session_through_a_move_an_eviction_and_a_free(cluster: tk.LocalCluster) -> None:
    clients = [cluster.connect(host) for host in range(2)]
    cache, blocks = clients[0].cache("model"), fresh(100)
    cache.open("agent").append(*blocks)
    clients[0].cache("another model").open("agent").append(*fresh(3))
    source, target = (Follower(client.cache("model")) for client in clients)
    assert (source.tiers(), target.tiers()) == (dict.fromkeys(blocks.keys, "home"), {})

    cache.move("agent", clients[1].node)
    target.comes_to(blocks.keys, "home")
    source.comes_to(blocks.keys, "spare")

    push_out(clients[0])
    source.comes_to([])
    cache.free("agent")
    target.comes_to([])


def test_a_follower_that_connects_lightly_does_not_map_the_nodes_memory(lone_node: tk.LocalCluster) -> None:
    def mapped_kib(client: tk.Client) -> int:
        maps = Path("/proc/self/smaps").read_text()
        return int(re.findall(rf"^0*{client.arena().address:x}-.*?^Rss: +(\d+)", maps, re.M | re.S)[0])

    assert mapped_kib(tk.connect(lone_node.socket(0), lightly=True)) == 0
    assert mapped_kib(tk.connect(lone_node.socket(0))) == 16 * KIB


def test_a_key_is_held_while_any_session_or_put_has_it(cache: tk.Cache) -> None:
    follower, blocks = Follower(cache), fresh(4)
    cache.put(*blocks.first(1))
    cache.open("short").append(blocks.keys[:2], fresh(2).buffers)
    cache.open("long").append(*blocks)
    follower.comes_to(blocks.keys, "home")

    cache.free("long")
    follower.comes_to(blocks.keys[:2], "home")
    cache.free("short")
    follower.comes_to(blocks.keys[:1], "home")


def test_what_is_evicted_is_on_disk_until_it_is_read_back_or_freed() -> None:
    with cluster_with(disk="64MiB") as cluster:
        client, blocks = cluster.connect(0), fresh(8, 256 * KIB)
        cache = client.cache("model")
        cache.open("agent").append(*blocks)
        follower = Follower(cache)
        follower.comes_to(blocks.keys, "home")
        until(lambda: client.status()["disk"]["queued_bytes"] == 0)

        push_out(client)
        follower.comes_to(blocks.keys, "disk")

        cluster.pause(0)
        assert follower.tiers(timeout=0.1) == {}
        cluster.resume(0)
        follower.comes_to(blocks.keys, "disk")

        with retried(lambda: cache.read("agent")) as found:
            assert len(found) == 8
        follower.comes_to(blocks.keys, "home")
        push_out(client)
        retried(lambda: cache.free("agent"))
        follower.comes_to([])


@pytest.mark.parametrize("is_seen_down", [True, False])
def test_it_starts_over_with_a_restarted_node(lone_node: tk.LocalCluster, is_seen_down: bool) -> None:
    cache, old, new = lone_node.connect().cache("model"), fresh(2), fresh(1)
    follower = Follower(cache)
    for key, buffer in zip(*old, strict=True):
        cache.open(key.hex()).append([key], [buffer])
    follower.comes_to(old.keys, "home")

    lone_node.kill(0)
    if is_seen_down:
        assert follower.tiers() == {}
        assert follower.watch.is_down
    lone_node.restart(0)
    # Further than the old life had got, so that the follower's position exists in this one too.
    for _ in range(10):
        retried(lambda: cache.open("agent")).append(*new, at=0, truncate=True)
        cache.watch().changes()
        cache.free("agent")
    cache.open("agent").append(*new)

    assert follower.tiers() == dict.fromkeys(new.keys, "home")
    assert not follower.watch.is_down


def test_under_load_and_faults_quick_and_slow_followers_end_with_what_is_there(
    cluster: tk.LocalCluster,
) -> None:
    clients, stop = [cluster.connect(host) for host in range(3)], threading.Event()
    caches, names = [client.cache("model") for client in clients], [f"agent-{i}" for i in range(40)]
    quick, slow = ([Follower(cache) for cache in caches] for _ in range(2))

    def agent(chance: random.Random) -> None:
        while not stop.is_set():
            cache, name, choice = chance.choice(caches), chance.choice(names), chance.random()
            with contextlib.suppress(tk.Error):
                if choice < 0.8:
                    cache.open(name, timeout=2).append(*fresh(3, 64 * KIB), timeout=2)
                elif choice < 0.95:
                    cache.move(name, chance.choice(clients).node, timeout=2)
                else:
                    cache.free(name, timeout=2)

    def follow(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for follower in quick:
                follower.tiers(timeout=0.1)

    agents = [threading.Thread(target=agent, args=[random.Random(seed)]) for seed in range(4)]
    for thread in agents:
        thread.start()
    try:
        follow(1)
        assert any([follower.tiers() for follower in slow])
        for fault, mend, host in ((cluster.kill, cluster.restart, 1), (cluster.pause, cluster.resume, 2)):
            fault(host)
            follow(0.7)
            mend(host)
            follow(1)
    finally:
        stop.set()
        for thread in agents:
            thread.join()

    def is_true(host: int) -> bool:
        tiers, status = Follower(caches[host]).tiers(), clients[host].status()
        return (
            tiers == quick[host].tiers() == slow[host].tiers()
            and len(tiers) * 64 * KIB == status["used_bytes"]
        )

    for host in range(3):
        until(lambda: is_true(host))  # noqa: B023
    assert any(follower.tiers() for follower in quick)


def test_changes_that_a_signal_has_interrupted_are_given_by_the_next_call(lone_node: tk.LocalCluster) -> None:
    cache = lone_node.connect().cache("model")
    watch, pid = cache.watch(), lone_node.pid(0)
    seen: dict[bytes, str | None] = {}
    is_waiting = False

    def interrupt(*_: object) -> None:
        if is_waiting:
            raise KeyboardInterrupt

    def answer_just_after_a_signal() -> None:
        signal.raise_signal(signal.SIGINT)
        os.kill(pid, signal.SIGCONT)

    previous = signal.signal(signal.SIGINT, interrupt)
    try:
        for index in range(20):
            cache.put([b"%d" % index], [b"block"])
            lone_node.pause(0)
            (timer := threading.Timer(0.01, answer_just_after_a_signal)).start()
            try:
                is_waiting = True
                changes = watch.changes()
                is_waiting = False
            except KeyboardInterrupt:
                is_waiting, changes = False, []
            timer.join()
            seen.update(changes)
    finally:
        signal.signal(signal.SIGINT, previous)

    seen.update(watch.changes())
    assert len(seen) == 20


def test_changes_that_a_signal_has_interrupted_are_given_again_in_asyncio(
    lone_node: tk.LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def interrupted(call: Any) -> NoReturn:
        await complete(call)
        raise InterruptedError

    async def main() -> list[bytes]:
        watch = (await aio.connect(lone_node.socket(0))).cache("model").watch()
        with monkeypatch.context() as patch:
            patch.setattr("tensorkeel.aio.watch.complete", interrupted)
            with pytest.raises(InterruptedError):
                await watch.changes()
        return [key for key, _ in await watch.changes()]

    lone_node.connect().cache("model").put([b"key"], [b"block"])

    assert asyncio.run(main()) == [b"key"]
