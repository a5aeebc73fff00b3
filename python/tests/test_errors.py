"""Whatever is wrong gives a clear error, and loses nothing."""

import socket
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import tensorkeel as tk
from support import KIB, MIB, fresh, holds, retried

# Each takes a cache and its session "agent", which has two blocks.
BAD_CALLS: dict[str, tuple[type[Exception], Callable[[Any, Any], object]]] = {
    "empty key": (ValueError, lambda c, s: s.append([b"k", b""], [b"x", b"x"])),
    "oversized key": (ValueError, lambda c, s: s.append([bytes(257)], [b"x"])),
    "text key": (TypeError, lambda c, s: s.append(["k"], [b"x"])),
    "empty block": (ValueError, lambda c, s: s.append([b"k", b"l"], [b"x", b""])),
    "oversized block": (ValueError, lambda c, s: s.append([b"k"], [bytes(64 * MIB + 1)])),
    "not a buffer": (TypeError, lambda c, s: s.append([b"k"], [7])),
    "more keys": (ValueError, lambda c, s: s.append([b"k", b"l"], [b"x"])),
    "more buffers": (ValueError, lambda c, s: s.append([b"k"], [b"x", b"y"])),
    "no lists": (TypeError, lambda c, s: s.append(b"k", b"x")),
    "too many blocks": (ValueError, lambda c, s: s.append([b"k"] * 262_145, [b"x"] * 262_145)),
    "negative position": (ValueError, lambda c, s: s.append([b"k"], [b"x"], at=-1)),
    "huge position": (ValueError, lambda c, s: s.append([b"k"], [b"x"], at=1 << 80)),
    "position beyond the end": (ValueError, lambda c, s: s.append([b"k"], [b"x"], at=3)),
    "truncate from nowhere": (ValueError, lambda c, s: s.append([b"k"], [b"x"], truncate=True)),
    "negative length": (ValueError, lambda c, s: s.truncate(-1)),
    "fractional length": (TypeError, lambda c, s: s.truncate(0.5)),
    "negative timeout": (ValueError, lambda c, s: s.resolve(timeout=-1)),
    "nan timeout": (ValueError, lambda c, s: s.resolve(timeout=float("nan"))),
    "text timeout": (TypeError, lambda c, s: s.resolve(timeout="1s")),
    "empty name": (ValueError, lambda c, s: c.open("")),
    "oversized name": (ValueError, lambda c, s: c.free("n" * 513)),
    "number for a name": (TypeError, lambda c, s: c.read(42)),
    "unknown target": (tk.Unavailable, lambda c, s: c.move("agent", to="host-9")),
    "fork into itself": (ValueError, lambda c, s: c.fork("agent", "agent")),
    "short version": (ValueError, lambda c, s: c.fork("agent", "child", versions=[b"v"])),
    "blocks and versions": (ValueError, lambda c, s: c.fork("agent", "child", 0, versions=[])),
}


@pytest.mark.parametrize("case", BAD_CALLS)
def test_a_bad_argument_changes_nothing(cache: tk.Cache, case: str) -> None:
    session, before, after = cache.open("agent"), fresh(2), fresh(1)
    session.append(*before)
    error, call = BAD_CALLS[case]

    with pytest.raises(error):
        call(cache, session)

    session.append(*after)
    assert holds(cache.read("agent"), before + after)


def test_a_cluster_refuses_bad_arguments(shared_cluster: tk.LocalCluster) -> None:
    calls: list[Callable[[], object]] = [
        lambda: tk.LocalCluster(hosts=0),
        lambda: tk.LocalCluster(memory="plenty"),
        lambda: shared_cluster.connect(3),
        lambda: shared_cluster.kill(-1),
        lambda: shared_cluster.connect(0).cache(""),
    ]
    for call in calls:
        with pytest.raises(ValueError, match=r"\w"):
            call()


def test_a_missing_node_is_named(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TENSORKEEL_SOCKET", str(tmp_path / "nobody.sock"))
    with pytest.raises(tk.Unavailable, match=r"nobody\.sock"):
        tk.connect()


def test_an_arena_full_of_pins_refuses_until_they_go(lone_node: tk.LocalCluster) -> None:
    cache, held, more = lone_node.connect().cache("model"), fresh(10, MIB), fresh(10, MIB)
    cache.open("held").append(*held)
    pinned, session = cache.read("held"), cache.open("agent")

    for contents in (more, fresh(17, MIB)):
        with pytest.raises(tk.Full):
            session.append(*contents)

    assert len(session) == 0
    assert holds(pinned, held)
    session.append(*more)
    assert holds(session.resolve(), more)


def test_an_evicted_tail_is_a_miss_that_can_be_stored_again(lone_node: tk.LocalCluster) -> None:
    cache, contents = lone_node.connect().cache("model"), fresh(12, MIB)
    cache.open("idle").append(*contents)
    cache.open("busy").append(*fresh(8, MIB))

    session = cache.open("idle")
    with session.resolve() as blocks:
        kept = len(blocks)
        assert (kept + blocks.missed, blocks.missed > 0) == (12, True)
        assert [bytes(block.data) for block in blocks] == contents.buffers[:kept]

    session.append(contents.keys[kept:], contents.buffers[kept:], at=kept, truncate=True)
    assert holds(session.resolve(), contents)


def test_a_dead_node_is_unavailable_and_its_clients_come_back_with_it(small_cluster: tk.LocalCluster) -> None:
    cache, contents = small_cluster.connect(0).cache("model"), fresh(4, 64 * KIB)
    small_cluster.connect(1).cache("model").open("elsewhere").append(*contents)
    session = cache.open("agent")

    small_cluster.kill(0)
    for call in (session.resolve, lambda: session.append(*contents), lambda: small_cluster.connect(0)):
        with pytest.raises(tk.Unavailable):
            call()
    small_cluster.restart(0)

    assert holds(retried(lambda: cache.read("elsewhere")), contents)
    with pytest.raises(tk.Moved):
        retried(lambda: session.append(*contents))
    assert len(retried(lambda: cache.open("agent"))) == 0


def test_an_append_that_timed_out_lands_once_when_repeated(lone_node: tk.LocalCluster) -> None:
    client, contents = lone_node.connect(), fresh(3)
    session = client.cache("model").open("agent")
    used_before = client.status()["used_bytes"]

    lone_node.pause(0)
    with pytest.raises(tk.Unavailable):
        session.resolve(timeout=0.02)
    with pytest.raises(tk.Unavailable):
        session.append(*fresh(4, MIB), timeout=0.02)
    with pytest.raises(tk.Unconfirmed):
        session.append(*contents, timeout=0.02)
    lone_node.resume(0)

    retried(lambda: session.append(*contents))
    assert holds(client.cache("model").read("agent"), contents)
    status = client.status()
    assert (status["pins"], status["used_bytes"] - used_before < MIB) == (0, True)


def frame(body: bytes) -> bytes:
    return struct.pack("<I", len(body)) + body


@pytest.mark.parametrize(
    ("sent", "told"),
    [
        (b"GET / HTTP/1.1\r\n\r\n", b"greeting"),
        (frame(b"TKen\x7f"), b"protocol"),
        (frame(b"TK"), b"greeting"),
    ],
    ids=["garbage", "wrong-version", "truncated"],
)
def test_a_stranger_is_told_why_and_disturbs_nobody(
    shared_cluster: tk.LocalCluster, cache: tk.Cache, sent: bytes, told: bytes
) -> None:
    session, contents = cache.open("agent"), fresh(1)
    with socket.socket(socket.AF_UNIX) as stranger:
        stranger.connect(str(shared_cluster.socket(0)))
        stranger.sendall(sent)
        assert told in stranger.recv(4096)

    session.append(*contents)
    assert holds(session.resolve(), contents)
