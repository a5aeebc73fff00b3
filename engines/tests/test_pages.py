"""Copies between a node's memory and a paged cache, on a GPU too if there is one."""

import pytest
import tensorkeel as tk
import torch
from launches import Launches
from support import cluster_of, rot
from tensorkeel.engines.pages import STAGING_BYTES, Pages, copy_blocks

DEVICES = ["cpu", *["cuda"] * torch.cuda.is_available()]
torch.set_num_threads(1)


@pytest.fixture(scope="module")
def client():
    with cluster_of(2) as cluster:
        yield cluster.connect(0)


def stored(client, rows):
    session = client.cache("pages").open("blocks")
    session.append([b"%d" % index for index in range(len(rows))], list(rows.numpy()), at=0, truncate=True)
    return list(session.resolve())


def by_layer(layers, pages, page_bytes, device):
    """As vLLM lays it out: each layer has all of its pages together."""
    return torch.zeros((layers, pages, page_bytes), dtype=torch.uint8, device=device).transpose(0, 1)


@pytest.mark.parametrize("device", DEVICES)
def test_a_turn_takes_a_few_large_copies_and_one_scatter(client, device):
    rows = torch.randint(256, (256, STAGING_BYTES // 256), dtype=torch.uint8)
    blocks, order = stored(client, rows), torch.randperm(300)[:256].tolist()
    view = by_layer(32, 300, rows.shape[1] // 32, device)
    pages = Pages([[view]])

    with Launches() as loading:
        pages.load(0, blocks, order, pages.mark())
    with Launches() as reading:
        pages.read(0, order, pages.mark())

    assert torch.equal(view[order].flatten(1).cpu(), rows)
    # The node keeps 4 MiB together at the least, and the pages' numbers may be a copy too.
    assert loading.counts.pop("index_copy_") == 1
    assert 1 <= loading.counts.total() <= 8 + 1
    assert reading.counts.pop("index_select") == 1
    assert 1 <= reading.counts.total() <= 1 + 1


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("odd", [0, 3], ids=["aligned", "unaligned"])
def test_blocks_reach_their_pages_and_no_others_and_come_back(client, device, odd):
    sizes = [3 * 65536, 2 * (32768 + odd)]
    views = [by_layer(3, 200, 65536, device), by_layer(2, 200, 32768 + odd, device)]
    other = by_layer(1, 200, 64, device)
    # More than can be staged at once, and not in the order of the node's memory.
    rows = torch.randint(256, (150, sum(sizes)), dtype=torch.uint8)
    blocks, order = stored(client, rows), torch.randperm(200).tolist()
    blocks, rows = blocks[70:] + blocks[:70], rows.roll(-70, 0)
    pages = Pages([[other], views])
    pages.follow(client.arena)

    pages.load(1, blocks, order[:150], pages.mark())
    read = pages.read(1, order[:150], pages.mark())
    pages.close()

    for view, part in zip(views, rows.split(sizes, dim=1), strict=True):
        assert torch.equal(view[order[:150]].flatten(1).cpu(), part)
        assert not view[order[150:]].any()
    assert not other.any()
    assert torch.equal(torch.stack(list(map(torch.from_numpy, read))), rows)


def test_a_damaged_block_reaches_no_page():
    rows, view = torch.randint(1, 256, (3, 4096), dtype=torch.uint8), by_layer(1, 3, 4096, "cpu")
    with tk.LocalCluster(1, "16MiB", metadata_members=1) as cluster:
        session = cluster.connect().cache("pages").checked_on_load().open("blocks")
        for index, row in enumerate(rows.numpy()):
            session.append([b"%d" % index], [row])
        blocks, copies = list(session.resolve()), torch.zeros_like(rows)
        rot(cluster, 0, rows[1].numpy().tobytes())

        with pytest.raises(tk.Miss):
            Pages([[view]]).load(0, blocks, [0, 1, 2], None)
        assert copy_blocks(blocks, copies) == 1

    assert not view[1].any()
    assert torch.equal(copies[0], rows[0])
    assert not copies[1:].any()


def test_a_block_of_another_size_is_refused(client):
    blocks = stored(client, torch.ones((2, 64), dtype=torch.uint8))

    with pytest.raises(ValueError, match="not 2 blocks of 128 bytes"):
        Pages([[by_layer(1, 2, 128, "cpu")]]).load(0, blocks, [0, 1], None)
