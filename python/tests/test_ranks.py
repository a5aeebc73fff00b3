"""An engine's ranks share one record for each conversation."""

import os
import subprocess
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from itertools import count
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
REQUESTS = count()
PUT_OF_ONE_RANK = """
import sys, tensorkeel as tk
socket, namespace, rank, engine, size = sys.argv[1:]
cache = tk.connect(socket).cache(namespace, rank=int(rank), ranks=2, engine=engine)
cache.put([b"key"], [rank.encode() * int(size)], timeout=60)
"""


def engine(
    cluster: tk.LocalCluster, host: int, namespace: str, ranks: int = RANKS, any_ranks: bool = False
) -> list[tk.Cache]:
    name = tk.draw_engine_name()
    return [
        cluster.connect(host).cache(namespace, rank=rank, ranks=ranks, engine=name, any_ranks=any_ranks)
        for rank in range(ranks)
    ]


def request(caches: list[tk.Cache]) -> list[tk.Cache]:
    name = next(REQUESTS)
    return [cache.for_request(name) for cache in caches]


def together(call: Callable[[T], R], ranks: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor(RANKS) as pool:
        return list(pool.map(call, ranks))


def take_turn(caches: list[tk.Cache], name: str, length: int) -> None:
    keys = [f"{name}/{position}".encode() for position in range(length)]
    turns = [cache.turn(name) for cache in request(caches)]
    found = min(len(turn.resolve(keys)) for turn in turns)

    def append(rank: int) -> None:
        turns[rank].append(keys[found:], [key.ljust(KIB, bytes([rank])) for key in keys[found:]], at=found)

    together(append, range(len(caches)))


@pytest.mark.parametrize(("length", "size"), [(3, 3), (9000, 8), (3, 4 * KIB), (3, 100 * KIB + 1), (3, MIB)])
def test_each_rank_gets_its_own_parts_on_another_host(
    shared_cluster: tk.LocalCluster, namespace: str, length: int, size: int
) -> None:
    keys = fresh(length, 1).keys
    parts = [Contents(keys, [os.urandom(size) for _ in keys]) for _ in range(RANKS)]
    sessions = [cache.open("agent") for cache in engine(shared_cluster, 0, namespace)]

    versions = together(lambda rank: sessions[rank].append(*parts[rank]), range(RANKS))

    assert versions == [versions[0]] * RANKS
    for cache, part in zip(request(engine(shared_cluster, 1, namespace)), parts, strict=True):
        assert holds(cache.read("agent", verify=True), part)
        assert holds(cache.resolve(keys, versions[0]), part)
    for cache in request(engine(shared_cluster, 2, namespace, RANKS // 2)):
        blocks = cache.read("agent")
        assert (len(blocks), blocks.missed, len(cache.resolve(keys))) == (0, length, 0)
    cache.free("agent")


def test_any_number_of_ranks_may_cut_a_block_if_they_ask_to(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    shared_cluster.connect(0).cache(namespace).put([b"key"], [b"abcd"])
    for any_ranks, parts in (False, []), (True, [b"ab", b"cd"]):
        caches = request(engine(shared_cluster, 0, namespace, 2, any_ranks))
        assert [bytes(block.data) for cache in caches for block in cache.resolve([b"key"])] == parts


def test_a_reader_alone_cannot_allow_another_number_of_ranks(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    writers, client = engine(shared_cluster, 0, namespace, 2), shared_cluster.connect(0)
    together(lambda rank: writers[rank].open("agent").append([b"key"], [b"%d" % rank * 4]), range(2))

    for cache in request(engine(shared_cluster, 0, namespace, 4, any_ranks=True)):
        blocks = cache.read("agent")
        assert (len(blocks), blocks.missed) == (0, 1)
    for caches in writers, engine(shared_cluster, 0, namespace, 2, any_ranks=True):
        found = [(block.key, bytes(block.data)) for cache in request(caches) for block in cache.read("agent")]
        assert found == [(b"key", b"0000"), (b"key", b"1111")]
    assert bytes(client.cache(namespace).read("agent")[0].data) == b"00001111"


PROMPT = [b"key-%d" % position for position in range(8)]


def store(caches: list[tk.Cache], name: str, part: bytes, length: int = len(PROMPT)) -> None:
    together(lambda cache: cache.open(name).append(PROMPT[:length], [part] * length), caches)


def found_by(finder: tk.Cache | tk.Turn) -> bytes:
    return b"".join(block.data for block in finder.resolve(PROMPT))


@pytest.mark.parametrize("ranks", [2, 4])
def test_a_turn_with_any_ranks_replaces_blocks_written_without_it(
    shared_cluster: tk.LocalCluster, namespace: str, ranks: int
) -> None:
    store(engine(shared_cluster, 0, namespace, 2), "agent", b"old!", 4)
    new = request(engine(shared_cluster, 0, namespace, ranks, any_ranks=True))
    together(lambda cache: cache.put(PROMPT[:6], [b"n"] * 6), new)

    turns = [cache.turn("agent") for cache in new]
    for turn in turns:
        assert b"".join(block.data for block in turn.resolve(PROMPT)) == b"n" * 6
    together(lambda turn: turn.append(PROMPT[6:], [b"n"] * 2, at=6), turns)
    assert found_by(new[0]) == b"n" * 8


def test_ranks_find_a_prompt_in_another_session_after_a_rewind(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    writers, readers = (engine(shared_cluster, 0, namespace, 2) for _ in range(2))
    store(writers, "one", b"1")
    assert [found_by(cache) for cache in request(readers)] == [b"1" * 8] * 2
    store(writers, "two", b"2")
    together(lambda cache: cache.open("one").truncate(2), writers)
    assert [found_by(cache) for cache in request(readers)] == [b"2" * 8] * 2


def test_a_save_between_two_ranks_searches_mixes_no_versions(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    caches = request(engine(shared_cluster, 0, namespace, 2))
    store(caches, "one", b"1", 4)
    assert found_by(caches[0]) == b"1111"
    store(caches, "two", b"2")
    assert found_by(caches[1]) == b"1111"


def test_a_rank_that_searches_again_alone_gets_no_other_version(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    writers, readers = (engine(shared_cluster, 0, namespace, 2) for _ in range(2))
    first, late = request(readers)
    store(writers, "old", b"1")
    assert found_by(first) == b"1" * 8
    writers[0].free("old")
    store(writers, "new", b"2")

    assert found_by(late) in (b"", b"1" * 8)
    with pytest.raises(tk.Unavailable, match="rank 0"):
        late.resolve(PROMPT, timeout=0.2)
    assert [found_by(cache) for cache in request(readers)] == [b"2" * 8] * 2


def test_a_rank_that_begins_two_turns_ahead_mixes_no_versions(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    writers, caches = (engine(shared_cluster, 0, namespace, 2) for _ in range(2))
    store(writers, "old", b"1")
    ranks = zip(request(caches), request(caches), strict=True)
    earlier, later = zip(*([cache.turn("chat") for cache in own] for own in ranks), strict=True)
    assert found_by(earlier[0]) == b"1" * 8
    together(lambda cache: cache.open("chat").append([b"other"], [b"c"]), caches)
    writers[0].free("old")
    store(writers, "new", b"2")

    assert {found_by(earlier[rank]) for rank in (1, 0, 1)} <= {b"", b"1" * 8}
    assert [found_by(turn) for turn in later] == [b"2" * 8] * 2


def test_a_restart_between_two_ranks_searches_fails_only_that_request() -> None:
    with tk.LocalCluster(hosts=3, memory="16MiB", metadata_members=1) as cluster:
        name = tk.draw_engine_name()

        def connect(rank: int) -> tk.Cache:
            return cluster.connect(0).cache("model", rank=rank, ranks=2, engine=name)

        first = connect(0)
        store(engine(cluster, 0, "model", 2), "earlier", b"1")
        held = first.for_request("before").turn("chat").resolve(PROMPT)
        cluster.kill(0)
        cluster.restart(0)
        cluster.wait_ready()
        retried(lambda: store(engine(cluster, 1, "model", 2), "chat", b"2"))

        late = connect(1)
        turn = retried(lambda: late.for_request("before").turn("chat"))
        with pytest.raises(tk.Unavailable, match="rank 0"):
            turn.resolve(PROMPT, timeout=0.2)
        assert b"".join(block.data for block in held) == b"1" * 8
        assert [found_by(cache.turn("chat")) for cache in request([first, late])] == [b"2" * 8] * 2


def test_busy_ranks_miss_no_local_block() -> None:
    """Within seconds they ask for 1.2 million keys."""
    with tk.LocalCluster(hosts=1, memory="512MiB", metadata_members=1) as cluster:
        caches = engine(cluster, 0, "model", 2, any_ranks=True)
        prompts = [tk.Keys([b"%d/%d" % (number, at) for at in range(12_000)]) for number in range(100)]
        for keys in prompts:
            cluster.connect(0).cache("model").put(keys, [bytes(2)] * len(keys))

        found = {len(cache.resolve(keys)) for keys in prompts for cache in request(caches)}

        assert found == {12_000}


def test_a_lookup_outside_a_request_says_what_to_add(shared_cluster: tk.LocalCluster, namespace: str) -> None:
    caches = engine(shared_cluster, 0, namespace, 2)
    store(caches, "chat", b"1")
    sessions = [cache.open("chat") for cache in caches]
    for cache, session in zip(caches, sessions, strict=True):
        with pytest.raises(ValueError, match="for_request"):
            cache.resolve(PROMPT)
        with pytest.raises(ValueError, match="for_request"):
            session.resolve()
    assert [len(session.for_request("first").resolve()) for session in sessions] == [8, 8]
    assert len(shared_cluster.connect(0).cache(namespace).for_request(1).read("chat")) == 8


def test_a_rank_alone_stores_nothing(shared_cluster: tk.LocalCluster, namespace: str) -> None:
    first, second = request(engine(shared_cluster, 0, namespace, 2))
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
        caches = request(engine(shared_cluster, 1, namespace, 2))
        return [block.data.tobytes() for cache in caches for block in cache.resolve([b"key"])]

    for error in together(lambda rank: put(rank, ""), range(2)):
        assert "ValueError: another engine could be called" in error
    assert stored() == []

    name = tk.draw_engine_name()
    assert together(lambda rank: put(rank, name), range(2)) == ["", ""]
    assert stored() == [b"0" * size, b"1" * size]


def test_halves_of_two_engines_store_nothing_together(client: tk.Client, namespace: str) -> None:
    for name in ("", "engine"):
        with pytest.raises(ValueError, match="draw_engine_name"):
            client.cache(namespace, rank=0, ranks=2, engine=name)
    halves = [client.cache(namespace, rank=it, ranks=2, engine=tk.draw_engine_name()) for it in range(2)]

    def put(cache: tk.Cache) -> None:
        with pytest.raises((tk.Unavailable, tk.Unconfirmed)):
            cache.put([b"key"], [b"part"], timeout=0.5)

    together(put, halves)
    assert halves[0].prefix_len([b"key"]) == 0


def test_a_forked_process_draws_other_names() -> None:
    script = (
        "import os, tensorkeel as tk; tk.draw_engine_name(); child = os.fork();"
        "os.write(1, tk.draw_engine_name().encode() + b' '); child and os.wait()"
    )
    assert len(set(subprocess.check_output([sys.executable, "-c", script]).split())) == 2


@pytest.mark.parametrize(("rank", "ranks"), [(1, 1), (8, 8), (0, 0), (-1, 2), (0, 65), (0, 1 << 40)])
def test_a_rank_that_cannot_exist_is_refused(client: tk.Client, rank: int, ranks: int) -> None:
    with pytest.raises(ValueError, match=r"\d"):
        client.cache("model", rank=rank, ranks=ranks, engine=tk.draw_engine_name())


def test_parts_that_exceed_a_block_are_refused_without_the_other_ranks(client: tk.Client) -> None:
    with pytest.raises(ValueError, match="a block has"):
        client.cache("model", rank=0, ranks=64, engine=tk.draw_engine_name()).put(*fresh(1, MIB + 1))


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
            for rank, cache in enumerate(request(caches)):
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
        name = tk.draw_engine_name()
        layers = [
            stack.enter_context(closing(Layer(shared_cluster.socket(0), 60, rank=it, ranks=2, engine=name)))
            for it in range(2)
        ]

        def find(rank: int, request: object = "first") -> list[tk.Block]:
            return Context(layers[rank], namespace, 1, "chat", writes=False, request=request).find([b"key"])

        def find_all(request: int) -> list[bytes]:
            return [bytes(block.data) for rank in range(2) for block in find(rank, request)]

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
        until(lambda: find_all(next(REQUESTS)) == [b"b"] * 2)


def test_ranks_that_only_read_find_each_block_as_soon_as_another_host_has_it(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    (keys, buffers), session = fresh(20), shared_cluster.connect(1).cache(namespace).open("chat")
    with closing(Layer(shared_cluster.socket(0), 60, rank=0, ranks=2, engine=tk.draw_engine_name())) as layer:
        reader = Context(layer, namespace, 2 * KIB, "chat", writes=False, request=1)
        for at in range(20):
            session.append([keys[at]], [buffers[at]])
            assert [block.data for block in reader.find(keys)] == [it[: 2 * KIB] for it in buffers[: at + 1]]


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("writes", [False, True])
def test_workers_with_the_same_heads_follow_the_first(
    shared_cluster: tk.LocalCluster, namespace: str, writes: bool, ranks: int
) -> None:
    name, socket = tk.draw_engine_name(), shared_cluster.socket(0)
    shared_cluster.connect(1).cache(namespace).open("chat").append(PROMPT[:3], [b"ab"] * 3)
    shared_cluster.connect(1).cache(namespace).put(PROMPT[3:5], [b"ab"] * 2)

    def find(worker: int) -> bytes:
        layer = Layer(socket, 60, rank=worker // 2, ranks=ranks, engine=name, replica=worker % 2 > 0)
        with closing(layer):
            context = Context(layer, namespace, 2 // ranks, "chat", writes=writes, request=1)
            found = b"".join(block.data for block in tk.checked(context.find(PROMPT)))
            assert context.save(5, PROMPT[5:6], [found[: 2 // ranks]]) == (writes and not layer.is_replica)
            return found

    expected = [b"ab" * 5] * 2 if ranks == 1 else [b"aaaaa", b"aaaaa", b"bbbbb", b"bbbbb"]
    assert together(find, range(2 * ranks)) == expected


def test_the_replicas_of_an_only_rank_mix_no_versions(client: tk.Client, namespace: str) -> None:
    name, writer = tk.draw_engine_name(), [client.cache(namespace)]
    workers = [client.cache(namespace, engine=name, replica=it) for it in (False, True)]
    first, replica = request(workers)
    store(writer, "old", b"1")
    with first.resolve(PROMPT):
        writer[0].free("old")
        store(writer, "new", b"2")
        assert found_by(replica) == b"1" * 8
    assert [found_by(cache) for cache in request(workers)] == [b"2" * 8] * 2
    with pytest.raises(ValueError, match="for_request"):
        workers[1].resolve(PROMPT)


def test_ranks_find_a_state_beside_another_version_of_its_prefix(
    shared_cluster: tk.LocalCluster, namespace: str
) -> None:
    name, cache = tk.draw_engine_name(), shared_cluster.connect(0).cache(namespace)
    cache.put(PROMPT[:2], [b"xy"] * 2)
    cache.open("chat").append([*PROMPT[:4], b"state"], [b"ab"] * 4 + [b"st"], state=1)

    def find(rank: int) -> bytes:
        with closing(Layer(shared_cluster.socket(0), 60, rank=rank, ranks=2, engine=name)) as layer:
            context = Context(layer, namespace, 1, "chat", request=1)
            found = context.find(PROMPT) + (context.checkpoint(4, [b"state"], may_be_state=True) or [])
            return b"".join(block.data for block in tk.checked(found))

    assert together(find, range(2)) == [b"aaaas", b"bbbbt"]
