"""An engine's ranks share one record for each conversation."""

import os
import subprocess
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from subprocess import PIPE
from types import SimpleNamespace
from typing import TypeVar

import pytest
import tensorkeel as tk
from support import KIB, MIB, Contents, fresh, holds, retried, until
from tensorkeel.engines.context import Context
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.ranks import Member, SharedPause, part_of

T = TypeVar("T")
R = TypeVar("R")

RANKS = 8
PUT_OF_ONE_RANK = """
import sys, tensorkeel as tk
socket, namespace, rank, engine, size = sys.argv[1:]
cache = tk.connect(socket).cache(namespace, rank=int(rank), ranks=2, engine=engine)
cache.put([b"key"], [rank.encode() * int(size)], timeout=60)
"""
ENGINE_OF_ONE_NAME = """
import sys, tensorkeel as tk
socket, namespace, *ranks = sys.argv[1:]
caches = [tk.connect(socket).cache(namespace, rank=int(it), ranks=2, engine="same") for it in ranks]
print(flush=True)
for _ in sys.stdin:
    try:
        print(len(caches[0].put([b"key"], [b"part"], timeout=60)), flush=True)
    except tk.Unavailable as error:
        print(error, flush=True)
"""
WORKER_OF_A_POOL = """
import sys, tensorkeel as tk
socket, namespace, keeps_cache = sys.argv[1:]
client = tk.connect(socket)
for line in sys.stdin:
    cache = client.cache(namespace, rank=int(line), ranks=2, engine="same")
    try:
        outcome = len(cache.put([b"key"], [b"part"], timeout=60))
    except tk.Unavailable as error:
        outcome = error
    if keeps_cache == "False":
        del cache
    client.status()
    print(outcome, flush=True)
"""


def engine(cluster: tk.LocalCluster, host: int, namespace: str, ranks: int = RANKS) -> list[tk.Cache]:
    return [cluster.connect(host).cache(namespace, rank=rank, ranks=ranks) for rank in range(ranks)]


def together(call: Callable[[T], R], ranks: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor(RANKS) as pool:
        return list(pool.map(call, ranks))


def take_turn(caches: list[tk.Cache], name: str, length: int) -> None:
    keys = [f"{name}/{position}".encode() for position in range(length)]
    turns = [cache.turn(name) for cache in caches]
    found = min(len(turn.resolve(keys)) for turn in turns)

    def append(rank: int) -> None:
        turns[rank].append(keys[found:], [key.ljust(KIB, bytes([rank])) for key in keys[found:]], at=found)

    together(append, range(len(caches)))


@pytest.mark.parametrize(("count", "size"), [(3, 3), (9000, 8), (3, 4 * KIB), (3, 100 * KIB + 1), (3, MIB)])
def test_each_rank_gets_its_own_parts_on_another_host(
    shared_cluster: tk.LocalCluster, namespace: str, count: int, size: int
) -> None:
    keys = fresh(count, 1).keys
    parts = [Contents(keys, [os.urandom(size) for _ in keys]) for _ in range(RANKS)]
    sessions = [cache.open("agent") for cache in engine(shared_cluster, 0, namespace)]

    versions = together(lambda rank: sessions[rank].append(*parts[rank]), range(RANKS))

    assert versions == [versions[0]] * RANKS
    for cache, part in zip(engine(shared_cluster, 1, namespace), parts, strict=True):
        assert holds(cache.read("agent", verify=True), part)
        assert holds(cache.resolve(keys, versions[0]), part)
    for cache in engine(shared_cluster, 2, namespace, RANKS // 2):
        blocks = cache.read("agent")
        assert (len(blocks), blocks.missed, len(cache.resolve(keys))) == (0, count, 0)
    cache.free("agent")


def test_any_number_of_ranks_may_cut_a_block_if_they_ask_to(client: tk.Client, namespace: str) -> None:
    client.cache(namespace).put([b"key"], [b"abcd"])
    assert len(client.cache(namespace, rank=1, ranks=2).resolve([b"key"])) == 0
    assert (
        client.cache(namespace, rank=1, ranks=2, any_ranks=True).resolve([b"key"])[0].data.tobytes() == b"cd"
    )


def test_a_reader_alone_cannot_allow_another_number_of_ranks(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    writers, client = engine(shared_cluster, 0, namespace, 2), shared_cluster.connect(0)
    together(lambda rank: writers[rank].open("agent").append([b"key"], [b"%d" % rank * 4]), range(2))

    blocks = client.cache(namespace, rank=1, ranks=4, any_ranks=True).read("agent")
    assert (len(blocks), blocks.missed) == (0, 1)
    for cache in writers[1], client.cache(namespace, rank=1, ranks=2, any_ranks=True):
        assert [(block.key, bytes(block.data)) for block in cache.read("agent")] == [(b"key", b"1111")]
    assert bytes(client.cache(namespace).read("agent")[0].data) == b"00001111"


PROMPT = [b"key-%d" % position for position in range(8)]


def store(caches: list[tk.Cache], name: str, part: bytes, length: int = len(PROMPT)) -> None:
    together(lambda cache: cache.open(name).append(PROMPT[:length], [part] * length), caches)


def found_by(cache: tk.Cache) -> bytes:
    return b"".join(block.data for block in cache.resolve(PROMPT))


@pytest.mark.parametrize("ranks", [2, 4])
def test_a_turn_with_any_ranks_replaces_blocks_written_without_it(
    shared_cluster: tk.LocalCluster, namespace: str, ranks: int
) -> None:
    store(engine(shared_cluster, 0, namespace, 2), "agent", b"old!", 4)
    client = shared_cluster.connect(0)
    new = [client.cache(namespace, rank=it, ranks=ranks, engine="new", any_ranks=True) for it in range(ranks)]
    together(lambda cache: cache.put(PROMPT[:6], [b"n"] * 6), new)

    turns = [cache.turn("agent") for cache in new]
    for turn in turns:
        assert b"".join(block.data for block in turn.resolve(PROMPT)) == b"n" * 6
    together(lambda turn: turn.append(PROMPT[6:], [b"n"] * 2, at=6), turns)
    assert found_by(new[0]) == b"n" * 8


def test_ranks_find_a_prompt_in_another_session_after_a_rewind(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    writers, client = engine(shared_cluster, 0, namespace, 2), shared_cluster.connect(0)
    readers = [client.cache(namespace, rank=it, ranks=2, engine="readers") for it in range(2)]
    store(writers, "one", b"1")
    assert [found_by(cache) for cache in readers] == [b"1" * 8] * 2
    store(writers, "two", b"2")
    together(lambda cache: cache.open("one").truncate(2), writers)
    assert [found_by(cache) for cache in readers] == [b"2" * 8] * 2


def test_a_save_between_two_ranks_searches_mixes_no_versions(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    caches = engine(shared_cluster, 0, namespace, 2)
    store(caches, "one", b"1", 4)
    assert found_by(caches[0]) == b"1111"
    store(caches, "two", b"2")
    assert found_by(caches[1])[:4] == b"1111"


@pytest.mark.parametrize("lead", [2, 5])
def test_a_rank_that_is_several_searches_behind_gets_no_other_version(
    shared_cluster: tk.LocalCluster, namespace: str, lead: int
) -> None:
    writers, client = engine(shared_cluster, 0, namespace, 2), shared_cluster.connect(0)
    first, late = (client.cache(namespace, rank=it, ranks=2, engine="readers") for it in range(2))
    store(writers, "one", b"1")
    assert {found_by(cache) for cache in [first] * lead + [late] * (lead - 1)} == {b"1" * 8}
    writers[0].free("one")
    store(writers, "two", b"2")
    assert [found_by(cache) for cache in (late, late, first)] == [b"", b"2" * 8, b"2" * 8]


@pytest.mark.parametrize("kept", [0, 2])
def test_a_late_rank_misses_the_search_whose_version_the_first_has_left_behind(
    shared_cluster: tk.LocalCluster, namespace: str, kept: int
) -> None:
    writers, client = engine(shared_cluster, 0, namespace, 2), shared_cluster.connect(0)
    first, late = (client.cache(namespace, rank=it, ranks=2, engine="readers") for it in range(2))
    store(writers, "one", b"1")
    assert found_by(first) == b"1" * 8
    store(writers, "two", b"2")
    together(lambda cache: cache.open("one").truncate(kept), writers)
    assert [found_by(cache) for cache in (first, late, late)] == [b"2" * 8, b"", b"2" * 8]


def test_a_rank_alone_stores_nothing(shared_cluster: tk.LocalCluster, namespace: str) -> None:
    first, second = engine(shared_cluster, 0, namespace, 2)
    contents = fresh(2)
    with pytest.raises((tk.Unavailable, tk.Unconfirmed)):
        first.put(*contents, timeout=0.2)
    assert len(first.resolve(contents.keys)) == len(second.resolve(contents.keys)) == 0


@pytest.mark.parametrize("size", [1, MIB])
def test_ranks_in_separate_processes_write_together_only_under_a_name(
    shared_cluster: tk.LocalCluster, namespace: str, size: int
) -> None:
    def put(rank: int, name: str) -> str:
        arguments = map(str, (shared_cluster.socket(0), namespace, rank, name, size))
        command = [sys.executable, "-c", PUT_OF_ONE_RANK, *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=False).stderr

    def stored() -> list[bytes]:
        caches = engine(shared_cluster, 1, namespace, 2)
        return [block.data.tobytes() for cache in caches for block in cache.resolve([b"key"])]

    for error in together(lambda rank: put(rank, ""), range(2)):
        assert "ValueError: ranks 0 and 1 are in different processes" in error
    assert stored() == []

    assert together(lambda rank: put(rank, "one"), range(2)) == ["", ""]
    assert stored() == [b"0" * size, b"1" * size]


@pytest.mark.parametrize("layout", [["01", "10"], ["0", "1", "1", "0"]])
def test_two_engines_of_one_name_store_nothing_together(
    shared_cluster: tk.LocalCluster, namespace: str, layout: list[str]
) -> None:
    command = [sys.executable, "-c", ENGINE_OF_ONE_NAME, str(shared_cluster.socket(0)), namespace]
    with ExitStack() as stack:
        pipes = []
        for ranks in layout:
            process = subprocess.Popen([*command, *ranks], stdin=PIPE, stdout=PIPE, text=True)
            stack.enter_context(process)
            assert process.stdin
            assert process.stdout
            assert process.stdout.readline()
            pipes.append((process.stdin, process.stdout))
        for order, _ in pipes[:2]:
            print(file=order, flush=True)
        for _, answer in pipes[:2]:
            assert "under one name" in answer.readline()
    assert engine(shared_cluster, 0, namespace, 2)[0].prefix_len([b"key"]) == 0


@pytest.mark.parametrize("keeps_cache", [False, True])
def test_an_engine_whose_processes_exchange_ranks_is_not_taken_for_two(
    shared_cluster: tk.LocalCluster, namespace: str, keeps_cache: bool
) -> None:
    arguments = str(shared_cluster.socket(0)), namespace, str(keeps_cache)
    with ExitStack() as stack:
        command = [sys.executable, "-c", WORKER_OF_A_POOL, *arguments]
        pool = [
            stack.enter_context(subprocess.Popen(command, stdin=PIPE, stdout=PIPE, text=True)) for _ in "ab"
        ]
        for ranks in "01", "10", "01", "01", "10":
            for worker, rank in zip(pool, ranks, strict=True):
                print(rank, file=worker.stdin, flush=True)
            assert [worker.stdout and worker.stdout.readline() for worker in pool] == ["1\n"] * 2


@pytest.mark.parametrize(("rank", "ranks"), [(1, 1), (8, 8), (0, 0), (-1, 2), (0, 65), (0, 1 << 40)])
def test_a_rank_that_cannot_exist_is_refused(client: tk.Client, rank: int, ranks: int) -> None:
    with pytest.raises(ValueError, match=r"\d"):
        client.cache("model", rank=rank, ranks=ranks)


def test_parts_that_exceed_a_block_are_refused_without_the_other_ranks(client: tk.Client) -> None:
    with pytest.raises(ValueError, match="a block has"):
        client.cache("model", rank=0, ranks=64).put(*fresh(1, MIB + 1))


def test_a_drain_keeps_each_conversation_on_one_host() -> None:
    names = [f"agent-{number}" for number in range(8)]
    with tk.LocalCluster(hosts=6, memory="16MiB", metadata_members=1) as cluster:
        caches, operator = engine(cluster, 0, "model"), cluster.connect(1)
        for name in names:
            retried(lambda: take_turn(caches, name, 4))  # noqa: B023 (it is called at once)

        retried(lambda: operator.drain("host-0"))
        until(lambda: retried(lambda: operator.remains("host-0"))["drained"])

        caches = engine(cluster, 1, "model")
        for name in names:
            homes = {cache.home(name) for cache in caches}
            assert len(homes) == 1
            assert homes != {"host-0"}
            for rank, cache in enumerate(caches):
                assert [block.data[-1] for block in cache.read(name)] == [rank] * 4


def test_workers_share_with_those_on_their_host_as_far_as_a_block_goes() -> None:
    def parts(hosts: str, caches: str, part_bytes: int = MIB) -> list[tuple[int, int, int]]:
        members = [Member(host, f"engine/{cache}") for host, cache in zip(hosts, caches, strict=True)]
        found = [part_of(own, members, part_bytes) for own in members]
        namespaces = list(dict.fromkeys(part.namespace for part in found))
        return [(namespaces.index(part.namespace), part.rank, part.ranks) for part in found]

    assert parts("abab", "0123") == [(0, 0, 2), (1, 0, 2), (0, 1, 2), (1, 1, 2)]
    assert parts("aaaa", "0011") == [(0, 0, 2), (0, 0, 2), (0, 1, 2), (0, 1, 2)]
    assert parts("aaa", "012", 30 * MIB) == [(0, 0, 2), (0, 1, 2), (1, 0, 1)]
    alone = Member("a", "engine/0")
    assert part_of(alone, [alone, alone], MIB) == (alone.namespace, 0, 1)


def test_ranks_that_failed_at_different_times_resume_together(monkeypatch: pytest.MonkeyPatch) -> None:
    clock: SimpleNamespace = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr("tensorkeel.engines.ranks.time", clock)
    pauses = [SharedPause(timeout=5), SharedPause(timeout=5)]
    for pause, start in zip(pauses, [101, 108], strict=True):
        clock.now = start
        pause.call(lambda: setattr(clock, "now", clock.now + 5))

    for now, expected in (119.9, None), (120, "stored"):
        clock.now = now
        assert [pause.call(lambda: "stored") for pause in pauses] == [expected] * 2


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("first_in", ["chat", "earlier"])
def test_ranks_that_only_read_mix_no_versions(
    shared_cluster: tk.LocalCluster, namespace: str, first_in: str, is_held: bool
) -> None:
    there = shared_cluster.connect(1).cache(namespace)
    with ExitStack() as stack:
        layers = [
            stack.enter_context(closing(Layer(shared_cluster.socket(0), 60, rank=it, ranks=2, engine="e")))
            for it in range(2)
        ]

        def find(rank: int) -> list[tk.Block]:
            return Context(layers[rank], namespace, 1, "chat", writes=False).find([b"key"])

        # No other host need know of a session on this one.
        (there if first_in == "chat" else shared_cluster.connect(0).cache(namespace)).open(first_in).append(
            [b"key"], [b"aa"]
        )
        first = find(0)
        assert [bytes(block.data) for block in first] == [b"a"]
        if not is_held:
            first.clear()
        there.open("chat").append([b"key"], [b"bb"], at=0, truncate=True)
        assert [bytes(block.data) for block in find(1)] in ([], [b"a"])

        first.clear()
        there.free("earlier")
        until(lambda: [bytes(block.data) for rank in range(2) for block in find(rank)] == [b"b"] * 2)


def test_ranks_that_only_read_find_each_block_as_soon_as_another_host_has_it(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    (keys, buffers), session = fresh(20), shared_cluster.connect(1).cache(namespace).open("chat")
    with closing(Layer(shared_cluster.socket(0), 60, rank=0, ranks=2, engine="e")) as layer:
        reader = Context(layer, namespace, 2 * KIB, "chat", writes=False)
        for at in range(20):
            session.append([keys[at]], [buffers[at]])
            assert [block.data for block in reader.find(keys)] == [it[: 2 * KIB] for it in buffers[: at + 1]]
