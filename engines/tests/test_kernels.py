"""The scatter that also hashes, against a real node's digests. On a CPU, Triton's interpreter runs it."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
import tensorkeel as tk
import torch
from support import rot
from tensorkeel.engines import pages as pages_module
from tensorkeel.engines.pages import Pages

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
if DEVICE == "cpu" and not os.environ.get("TRITON_INTERPRET"):
    pytest.skip("it needs a GPU, or to be named on the command line", allow_module_level=True)
torch.set_num_threads(1)

PAGES, ORDER = 5, [3, 0, 4]
# The shape of the memory, and the order in which a block has its dimensions.
BY_LAYER, BY_HEAD = (1, 0, 2, 3, 4), (1, 3, 0, 2, 4)
LAYOUTS = {
    "by head": ((3, PAGES, 4, 3, 256), BY_HEAD),
    "latent, of several tiles": ((5, PAGES, 8, 1, 1152), BY_LAYER),
    "one KiB": ((1, PAGES, 1, 1, 1024), BY_LAYER),
}
PART = ((2, PAGES, 16, 1, 256), BY_HEAD)


@pytest.fixture
def cluster():
    with tk.LocalCluster(1, "16MiB", metadata_members=1) as cluster:
        yield cluster


class Rank:
    """The last of an engine's, with blocks that all have stored."""

    def __init__(self, cluster, shape, order, ranks=1):
        self.view = torch.full(shape, 0xAA, dtype=torch.uint8, device=DEVICE).permute(order)
        parts = torch.randint(256, (ranks, len(ORDER), self.view[0].numel()), dtype=torch.uint8)
        engine, keys = tk.draw_engine_name() if ranks > 1 else "", [b"%d" % page for page in ORDER]

        def stored(rank):
            cache = cluster.connect().cache("ns", rank=rank, ranks=ranks, engine=engine).checked_on_load()
            session = cache.for_request(0).open("blocks")
            session.append(keys, list(parts[rank].numpy()))
            return list(session.resolve())

        with ThreadPoolExecutor(ranks) as threads:
            *_, self.blocks = threads.map(stored, range(ranks))
        self.rows, self.pages = parts[-1], Pages([[self.view]], check_on_device=True)

    def load(self):
        self.pages.load(0, self.blocks, ORDER, self.pages.mark())
        assert torch.equal(self.view[ORDER].flatten(1).cpu(), self.rows)
        assert (self.view[[1, 2]] == 0xAA).all()


def spoil_copies(monkeypatch, at):
    """A bit flips between the node's memory and the device, where only the device can see it."""
    stage = Pages._stage

    def spoilt(self, batch, rows, share):
        stage(self, batch, rows, share)
        rows[1, at] ^= 4

    monkeypatch.setattr(Pages, "_stage", spoilt)


@pytest.mark.parametrize(
    ("layout", "ranks"),
    [*((it, 1) for it in LAYOUTS.values()), *((PART, ranks) for ranks in (2, 4, 8))],
    ids=[*LAYOUTS, "2 ranks", "4 ranks", "8 ranks"],
)
def test_a_right_copy_is_confirmed_and_a_wrong_one_missed(cluster, monkeypatch, layout, ranks):
    monkeypatch.setattr(pages_module, "STAGING_BYTES", 2 * torch.Size(layout[0]).numel() // PAGES)
    rank = Rank(cluster, *layout, ranks)
    rank.load()

    monkeypatch.undo()
    rank.pages = Pages([[rank.view]], check_on_device=True)
    for at in (0, -1):
        with monkeypatch.context() as patch:
            spoil_copies(patch, at)
            with pytest.raises(tk.Miss):
                rank.load()
    rank.load()


@pytest.mark.parametrize(
    ("layout", "ranks"),
    [(PART, 1), (PART, 3), (((1, PAGES, 1, 1, 1000), BY_LAYER), 1), (((9, PAGES, 1, 1, 1024), BY_LAYER), 2)],
    ids=["on the device", "parts without digests", "no whole KiB", "pieces of no whole KiB"],
)
def test_rot_is_missed_also_where_the_processors_have_to_check(cluster, layout, ranks):
    rank = Rank(cluster, *layout, ranks)
    rank.load()

    rot(cluster, 0, rank.rows[2].numpy().tobytes())

    with pytest.raises(tk.Miss):
        rank.load()
