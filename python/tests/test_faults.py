"""Turns while parts of the cluster fail."""

import itertools
from pathlib import Path

import pytest
import tensorkeel as tk
from support import MIB, fresh, holds, retried, until


def owned_by(cluster: tk.LocalCluster, host: int) -> str:
    """The name of a session in ``model`` whose shard ``host`` owns."""
    names = (f"agent-{i}" for i in itertools.count())
    return next(name for name in names if cluster.owner_of("model", name) == host)


def test_killing_the_owner_loses_no_append(small_cluster: tk.LocalCluster) -> None:
    name, before, after = owned_by(small_cluster, 2), fresh(3), fresh(3)
    session = small_cluster.connect(0).cache("model").open(name)
    session.append(*before)

    small_cluster.kill(2)
    retried(lambda: session.append(*after))

    assert holds(retried(lambda: small_cluster.connect(1).cache("model").read(name)), before + after)


def test_killing_the_only_holder_is_a_miss_that_says_how_much() -> None:
    # On so slow a link no spare copy of the lost blocks can be finished.
    with tk.LocalCluster(hosts=3, memory="64MiB", link_rate="256KiB", metadata_members=1) as cluster:
        here, there = (cluster.connect(host).cache("model") for host in (0, 1))
        name, kept, again = owned_by(cluster, 2), fresh(2), fresh(3)
        here.open(name).append(*kept)
        there.open(name).append(*fresh(3, 8 * MIB))

        cluster.kill(1)

        session = retried(lambda: here.open(name))
        with session.resolve() as blocks:
            assert ([bytes(block.data) for block in blocks], blocks.missed) == (kept.buffers, 3)
        retried(lambda: session.append(*again, at=2, truncate=True))
        assert holds(session.resolve(), kept + again)


@pytest.mark.parametrize("fault", ["pause", "isolate"])
def test_a_replaced_owner_can_neither_write_nor_revive(small_cluster: tk.LocalCluster, fault: str) -> None:
    old, new = (small_cluster.connect(host).cache("model") for host in (0, 1))
    name, contents = owned_by(small_cluster, 0), fresh(2)
    superseded = old.open(name)
    superseded.append(*fresh(2))

    getattr(small_cluster, fault)(0)
    retried(lambda: new.free(name))
    session = retried(lambda: new.open(name))
    retried(lambda: session.append(*contents))
    small_cluster.resume(0) if fault == "pause" else small_cluster.heal()

    late = fresh(1)
    with pytest.raises(tk.Moved):
        retried(lambda: superseded.append(*late))
    until(lambda: not retried(lambda: old.read(name)).stale)
    assert holds(old.read(name), contents)


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_turns_go_on_without_etcd(small_cluster: tk.LocalCluster, fault: str) -> None:
    caches, expected = [small_cluster.connect(host).cache("model") for host in range(3)], fresh(0)
    getattr(small_cluster.metadata, fault)()

    for cache in caches * 2:
        session, new = cache.open("agent"), fresh(2)
        assert holds(session.resolve(), expected)
        session.append(*new)
        expected += new


def test_an_isolated_host_serves_its_copy_and_says_that_it_may_be_old(small_cluster: tk.LocalCluster) -> None:
    cache, contents = small_cluster.connect(0).cache("model"), fresh(2)
    session = cache.open("agent")
    session.append(*contents)

    small_cluster.isolate(0)

    assert holds(session.resolve(), contents)
    blocks = cache.read("agent", timeout=2)
    assert blocks.stale
    assert holds(blocks, contents)


def test_a_client_goes_on_after_its_whole_cluster_was_stopped_and_started() -> None:
    limits = ["--cache-disk=33554432", "--cache-disk-rate=100000000", "--cache-write-budget=5000000"]
    with tk.LocalCluster(
        hosts=2, memory="16MiB", disk="32MiB", disk_rate="100MB", write_budget="5MB", metadata_members=1
    ) as cluster:
        cache, contents = cluster.connect(0).cache("model"), fresh(2)
        assert set(limits) <= set(Path(f"/proc/{cluster.pid(1)}/cmdline").read_text().split("\0"))

        cluster.stop()
        with pytest.raises(tk.Unavailable):
            cache.open("agent")
        cluster.start()

        retried(lambda: cache.open("agent")).append(*contents)
        assert holds(cluster.connect(1).cache("model").read("agent"), contents)


def test_a_turn_goes_on_from_a_copy_when_no_shard_has_a_quorum(small_cluster: tk.LocalCluster) -> None:
    cache, name, old = small_cluster.connect(0).cache("model"), owned_by(small_cluster, 1), fresh(3)
    first = cache.turn(name)
    first.append(*old, at=0)
    assert not first.fell_back

    small_cluster.pause(1)
    small_cluster.pause(2)
    turn = cache.turn(name)

    blocks = turn.resolve(old.keys)
    assert (turn.fell_back, blocks.stale) == (True, True)
    assert holds(blocks, old)
    assert (turn.append(*fresh(1), at=3), turn.unsaved) == ([], 1)
