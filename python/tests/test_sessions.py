"""Sessions on a healthy cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import tensorkeel as tk
from support import KIB, MIB, Contents, fresh, holds, retried


@pytest.mark.parametrize(
    ("count", "size"), [(1, 1), (200, 64), (3, 40 * KIB), (5, 2 * MIB + 1), (1, 64 * MIB)]
)
def test_a_session_has_the_same_bytes_on_another_host(
    cache: tk.Cache, remote: tk.Cache, count: int, size: int
) -> None:
    contents = fresh(count, size)
    versions = cache.open("agent").append(*contents)

    blocks = remote.open("agent").resolve(verify=True)

    assert [block.version for block in blocks] == versions
    assert holds(blocks, contents)
    remote.free("agent")


def test_a_second_resolve_moves_no_payload_and_a_later_one_only_what_is_new(namespace: str) -> None:
    with tk.LocalCluster(hosts=2, memory="16MiB", metadata_members=1) as cluster:
        writer, reader = cluster.connect(0).cache(namespace).open("agent"), cluster.connect(1)
        old, new = fresh(8, 64 * KIB), fresh(2, 64 * KIB)

        writer.append(*old)
        for _ in range(2):
            assert holds(reader.cache(namespace).read("agent"), old)
            assert reader.status()["fetched_bytes"] == 8 * 64 * KIB

        writer.append(*new)
        session = reader.cache(namespace).open("agent")
        for _ in range(2):
            assert holds(session.resolve(), old + new)
            assert reader.status()["fetched_bytes"] == 10 * 64 * KIB


def test_reading_leaves_a_session_at_home_and_opening_takes_it(cache: tk.Cache, remote: tk.Cache) -> None:
    session, first, second = cache.open("agent"), fresh(2), fresh(2)
    session.append(*first)
    assert holds(remote.read("agent"), first)
    session.append(*second)
    assert remote.home("agent") == "host-0"

    taken = remote.open("agent")

    assert (len(taken), cache.home("agent")) == (4, "host-1")
    with pytest.raises(tk.Moved):
        session.append(*fresh(1))
    with pytest.raises(tk.Moved):
        session.truncate(0)
    assert holds(cache.read("agent"), first + second)


def test_repeating_an_append_gives_the_original_versions_from_any_host(
    cache: tk.Cache, remote: tk.Cache
) -> None:
    session, first, second = cache.open("agent"), fresh(3), fresh(3)
    versions = session.append(*first)
    session.append(*second)

    assert session.append(*first, at=0) == versions
    assert len(session) == 6
    assert remote.open("agent").append(*first, at=0) == versions
    assert holds(cache.read("agent"), first + second)


def test_other_contents_at_a_taken_position_conflict(cache: tk.Cache) -> None:
    session, contents = cache.open("agent"), fresh(3)
    session.append(*contents)

    with pytest.raises(tk.Conflict):
        session.append(contents.keys, fresh(3).buffers, at=0)
    with pytest.raises(tk.Conflict):
        session.append(*fresh(2), at=2)

    assert holds(session.resolve(), contents)


def test_truncate_cuts_anywhere_and_appends_go_on_from_there(cache: tk.Cache, remote: tk.Cache) -> None:
    session, old, new, newer = cache.open("agent"), fresh(100), fresh(5), fresh(2)
    session.append(*old)

    session.truncate(70)
    session.append(*new)
    assert holds(remote.read("agent"), old.first(70) + new)

    session.append(*newer, at=3, truncate=True)
    assert holds(remote.read("agent"), old.first(3) + newer)
    assert holds(session.resolve(limit=4), old.first(3) + newer.first(1))


def test_a_fork_shares_a_prefix_and_outlives_its_parent(cache: tk.Cache, remote: tk.Cache) -> None:
    prompt, own = fresh(10), fresh(2)
    versions = cache.open("parent").append(*prompt)

    child = remote.fork("parent", "child", blocks=8)
    exact = remote.fork("parent", "exact", versions=versions[:3])
    whole = cache.fork("parent", "whole")
    child.append(*own)
    assert holds(cache.read("parent"), prompt)
    cache.free("parent")

    assert holds(cache.read("child"), prompt.first(8) + own)
    assert holds(exact.resolve(), prompt.first(3))
    assert holds(whole.resolve(), prompt)
    with pytest.raises(tk.Miss):
        remote.fork("parent", "orphan")


def test_a_freed_session_is_gone_everywhere_and_reopens_empty(cache: tk.Cache, remote: tk.Cache) -> None:
    session, contents = cache.open("agent"), fresh(4)
    session.append(*contents)
    assert holds(remote.read("agent"), contents)

    remote.free("agent")
    remote.free("agent")

    for call in (cache.read, remote.read, cache.home):
        with pytest.raises(tk.Miss):
            call("agent")
    assert holds(remote.open("agent").resolve(), fresh(0))
    with pytest.raises(tk.Moved):
        session.append(*fresh(1))


def test_a_moved_or_prefetched_session_is_there_when_its_source_dies(small_cluster: tk.LocalCluster) -> None:
    source, target = (small_cluster.connect(host).cache("model") for host in (0, 1))
    moved, copied = fresh(4, 64 * KIB), fresh(4, 64 * KIB)
    source.open("moved").append(*moved)
    source.open("copied").append(*copied)

    source.move("moved", to="host-1")
    source.prefetch("copied", to="host-1")

    assert (target.home("moved"), target.home("copied")) == ("host-1", "host-0")
    small_cluster.kill(0)
    assert holds(retried(lambda: target.open("moved")).resolve(), moved)
    assert holds(retried(lambda: target.open("copied")).resolve(), copied)


def test_namespaces_share_neither_sessions_nor_versions(client: tk.Client, namespace: str) -> None:
    one, other, contents = client.cache(namespace + "@1"), client.cache(namespace + "@2"), fresh(1)
    versions = one.open("agent").append(*contents)
    with pytest.raises(tk.Miss):
        other.read("agent")
    assert other.open("agent").append(*contents) != versions


def test_threads_that_share_a_handle_lose_no_append(cache: tk.Cache) -> None:
    session, batches = cache.open("agent"), [fresh(1, size) for size in (100, 100 * KIB) * 50]
    with ThreadPoolExecutor(8) as pool:
        versions = [version for (version,) in pool.map(lambda batch: session.append(*batch), batches)]
    with session.resolve(verify=True) as blocks:
        assert sorted(block.version for block in blocks) == sorted(versions)


def test_a_stream_gives_every_block_once_and_in_order(cache: tk.Cache, remote: tk.Cache) -> None:
    early, late = fresh(3), fresh(24, MIB)
    cache.open("agent").append(*early)
    remote.open("agent").append(*late)

    blocks = list(cache.open("agent").stream())

    assert Contents([block.key for block in blocks], [bytes(block.data) for block in blocks]) == early + late


def test_an_early_resolve_does_not_wait_for_a_slow_link() -> None:
    with tk.LocalCluster(hosts=2, memory="64MiB", link_rate="256KiB", metadata_members=1) as cluster:
        here, there = (cluster.connect(host).cache("model") for host in (0, 1))
        early = fresh(3)
        here.open("agent").append(*early)
        there.open("agent").append(*fresh(32, MIB))

        blocks = here.open("agent").resolve(at_least=3)

        assert blocks.arriving == 32
        assert holds(blocks, early)


def test_state_is_read_and_replaced_like_any_block(cache: tk.Cache, remote: tk.Cache) -> None:
    first, second = fresh(5, KIB), fresh(2, KIB)
    versions = cache.open("agent").append(*first, state=2)

    turn = remote.turn("agent")
    assert holds(turn.resolve(first[0]), first)
    versions[3:] = turn.append(*second, at=3, state=2)

    assert [block.version for block in cache.open("agent").resolve()] == versions
    cache.free("agent")
