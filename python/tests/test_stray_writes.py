"""An engine's stray pointer finds no stored block that it could write."""

import resource
from pathlib import Path

import pytest
import tensorkeel as tk
from support import fresh, holds


def writable_mappings() -> list[str]:
    lines = Path("/proc/self/maps").read_text().splitlines()
    return [line for line in lines if "memfd:tensorkeel" in line and "w" in line.split()[1]]


@pytest.mark.parametrize(("count", "size"), [(1, 100), (40, 4000), (1, 5 << 20), (12, 700_000)])
def test_no_call_leaves_the_nodes_memory_writable(
    client: tk.Client, cache: tk.Cache, count: int, size: int
) -> None:
    appended, put, turned = (fresh(count, size) for _ in range(3))
    session, turn = cache.open("appended"), cache.turn("turned")
    for write in (
        lambda: session.append(*appended),
        lambda: cache.put(*put),
        lambda: turn.append(*turned, at=0),
        lambda: client.publish("stray", f"{count}-{size}", {"shard": put.buffers[0]}),
    ):
        write()
        assert writable_mappings() == []

    with client.weights("stray", f"{count}-{size}") as model, session.resolve(verify=True) as blocks:
        assert holds(blocks, appended)
        assert model.shards["shard"] == put.buffers[0]
        assert writable_mappings() == []


def test_a_limit_on_the_size_of_files_is_named_and_costs_no_memory(lone_node: tk.LocalCluster) -> None:
    session, blocks = lone_node.connect().cache("model").open("agent"), fresh(3, 4 << 20)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (8 << 20, limits[1]))
    try:
        with pytest.raises(tk.Denied, match="ulimit -f"):
            session.append(*blocks)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)

    session.append(*blocks)
    assert holds(session.resolve(), blocks)
