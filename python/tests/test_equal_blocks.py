"""Blocks are compared by their versions, however they were cut into chunks and wherever their bytes are."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import tensorkeel as tk
from support import Contents, fresh, holds, retried, until


def part(contents: Contents, start: int, end: int) -> Contents:
    return Contents(contents.keys[start:end], contents.buffers[start:end])


def test_an_append_may_overlap_blocks_that_are_on_another_host() -> None:
    options = {"hosts": 2, "memory": "16MiB", "metadata_members": 1, "node_args": ["--spare-copies=never"]}
    with tk.LocalCluster(**options) as cluster:  # type: ignore[arg-type]
        here, there, contents = cluster.connect(0).cache("m"), cluster.connect(1).cache("m"), fresh(6)
        there.open("agent").append(*contents.first(4))
        session = here.with_fetch_limit(tk.FetchLimit(max=0)).open("agent")

        with pytest.raises(tk.Conflict):
            retried(lambda: session.append(contents.keys[3:], fresh(3).buffers, at=3))
        retried(lambda: session.append(*part(contents, 3, 6), at=3))

        assert holds(here.read("agent"), contents)


def test_an_append_over_blocks_that_are_lost_is_a_miss(lone_node: tk.LocalCluster) -> None:
    cache, contents = lone_node.connect().cache("m"), fresh(2)
    session = cache.open("agent")
    session.append(*contents)
    cache.set_quota(1 << 20)
    until(
        lambda: cache.open("other").append(*fresh(1, 1 << 20), at=0, truncate=True) and not session.resolve()
    )

    with pytest.raises(tk.Miss):
        session.append(*part(contents, 1, 2), at=1)


@pytest.mark.parametrize("rewound", [False, True])
def test_a_fork_opens_a_child_that_has_its_blocks_in_other_chunks(
    cache: tk.Cache, remote: tk.Cache, rewound: bool
) -> None:
    contents = fresh(3)
    cache.open("parent").append(*contents)
    child, other = remote.open("child"), remote.open("other")
    child.append(*contents.first(1))
    if rewound:
        child.append(*(part(contents, 1, 3) + fresh(1)))
        child.truncate(3)
    else:
        child.append(*part(contents, 1, 3))
    other.append(*contents.first(2))
    other.append(contents.keys[2:], fresh(1).buffers)

    assert holds(retried(lambda: cache.fork("parent", "child")).resolve(), contents)
    with pytest.raises(tk.Moved):
        child.append(*fresh(1))
    with pytest.raises(tk.Conflict):
        retried(lambda: cache.fork("parent", "other"))


def test_a_fork_creates_a_child_that_is_freed_while_it_is_being_compared() -> None:
    options = {"hosts": 3, "memory": "16MiB", "metadata_members": 1, "node_args": ["--spare-copies=never"]}
    with tk.LocalCluster(**options) as cluster, ThreadPoolExecutor() as pool:  # type: ignore[arg-type]
        here, there, third = (cluster.connect(host).cache("m") for host in range(3))
        parent, child = [name for name in map(str, range(99)) if cluster.owner_of("m", name) != 1][:2]
        contents, session = fresh(2), there.open(child)
        here.open(parent).append(*contents)
        session.append(*(contents + fresh(1)))
        session.truncate(2)
        cluster.pause(1)

        began, fork = time.monotonic(), pool.submit(retried, lambda: here.fork(parent, child))
        time.sleep(0.02)
        retried(lambda: third.free(child))

        # A silent holder is waited for at least this long. If the free came later, the miss is right.
        if time.monotonic() - began < 0.1 or not isinstance(fork.exception(), tk.Miss):
            assert fork.result().name == child


def test_a_superseded_handle_is_moved_wherever_it_appends(cache: tk.Cache, remote: tk.Cache) -> None:
    session = cache.open("agent")
    remote.open("agent")
    cache.read("agent")

    with pytest.raises(tk.Moved):
        session.append(*fresh(1), at=1, truncate=True)
