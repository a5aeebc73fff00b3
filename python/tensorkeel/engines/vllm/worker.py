"""A worker's half of the connector. It carries out orders on threads, and answers each whatever happens."""

import hashlib
import logging
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import closing
from dataclasses import dataclass, field
from queue import SimpleQueue
from threading import Event
from typing import Any, NamedTuple, TypeVar

import tensorkeel as tk
from tensorkeel.engines.context import Context
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.pages import Pages
from tensorkeel.engines.vllm import loras
from tensorkeel.engines.vllm.finder import Finder, Offer
from tensorkeel.engines.vllm.groups import Groups
from tensorkeel.engines.vllm.lines import Answer, Line
from tensorkeel.engines.vllm.messages import Checked, Find, Found, Load, Orders, Reports, Save, Saved
from tensorkeel.engines.vllm.prefix import Prefix

T = TypeVar("T")

_SAVE_LANES = 4
# They start on demand. A find and its load each have one until their last block is here.
_MAX_THREADS = 512

logger = logging.getLogger("tensorkeel")


class Peers(NamedTuple):
    """The workers on one host that load the very same bytes, as with MLA. They divide the checking."""

    name: str = ""
    share: tuple[int, int] = (0, 1)
    replicas: str | None = None
    """The name of those on all hosts, if there are several. They must load the same versions."""


@dataclass
class _Stay:
    finder: Finder
    context: Context
    held: Prefix = field(default_factory=Prefix)
    ended: Event = field(default_factory=Event)
    fetched: Event = field(default_factory=Event)
    """From then on the context is free for saves."""
    is_shared: bool = True
    lora: loras.Lora | None = None
    key_prefix: bytes = b""

    def keys(self, hashes: list[bytes]) -> list[bytes]:
        return [self.key_prefix + it for it in hashes] if self.key_prefix else hashes


class Worker:
    """Its queues need no bound: the scheduler limits finds, and each load or save occupies vLLM's pages.

    A replica, like a worker of an engine that never ``writes``, only reads sessions and confirms saves.
    """

    def __init__(
        self,
        layer: Layer,
        namespace: str,
        groups: Groups,
        pages: Pages,
        writes: bool,
        has_same_processor: Callable[[], bool],
        peers: Peers,
    ) -> None:
        self._peers = peers
        self._layer, self._groups, self._pages = layer, groups, pages
        self._engine_writes, self._writes = writes, writes and not layer.is_replica
        self._has_same_processor = has_same_processor
        self._finder = Finder(layer, namespace, groups, pages.block_bytes)
        self._stays: dict[int, _Stay] = {}
        self._finders = ThreadPoolExecutor(_MAX_THREADS, "tensorkeel-find")
        self._loader = ThreadPoolExecutor(_MAX_THREADS, "tensorkeel-load")
        self._loads: list[Future[None]] = []
        # A ticket keeps to one lane, so that its blocks are appended in order.
        self._lanes = [ThreadPoolExecutor(1, "tensorkeel-save") for _ in range(_SAVE_LANES)]
        self._ended_round = -1
        self._found: SimpleQueue[Found] = SimpleQueue()
        self._loaded: SimpleQueue[tuple[Load, bool]] = SimpleQueue()
        self._saved: SimpleQueue[Saved] = SimpleQueue()
        self._checked: SimpleQueue[Checked] = SimpleQueue()
        # vLLM captures its graphs before the first request, and a registration meanwhile might spoil that.
        self._has_begun = False
        pages.follow(lambda: layer.arena if self._has_begun else None)
        self.line = Line(self._begin)

    def move_to(self, namespace: str) -> None:
        """Has later finds use ``namespace``. Each stay keeps the one in which it began."""
        self._finder = self._finder.moved_to(namespace)

    def start(self, orders: Orders) -> None:
        """Starts finds and loads, which need not wait for the step."""
        self.line.catch_up(orders.finds_sent_ahead)
        for find in orders.finds:
            self._begin(find, self._found.put)
        for load in orders.loads:
            stay = self._stays[load.ticket]
            held, stay.held = stay.held, Prefix()
            if load.pages:
                loading = self._loader.submit(self._load, load, held, self._pages.mark())
                loading.add_done_callback(_log_failure)
                self._loads = [*(other for other in self._loads if not other.done()), loading]

    def finish(self, orders: Orders) -> None:
        """Starts saves. The step's computation has been queued on the device."""
        self.line.catch_up(orders.finds_sent_ahead)
        loras.note_step(orders.adapters)
        for save in orders.saves:
            stay = self._stays[save.ticket]
            # This step may have loaded the adapter again.
            stay.is_shared &= not (stay.lora and stay.lora.is_mixed)
            # The node pairs the ranks' appends to a session in their order, whichever request they are for.
            session = stay.context.session if self._layer.has_other_ranks else None
            lane = self._lanes[hash(session or save.ticket) % _SAVE_LANES]
            if not (self._writes and stay.is_shared):
                self._saved.put(Saved(save.number, confirmed=stay.is_shared))
                continue
            keyed = save._replace(keys=stay.keys(save.keys))
            # A request runs before its fetch is over if vLLM had those blocks itself.
            if not stay.fetched.is_set():
                lane.submit(stay.fetched.wait)
            lane.submit(self._save, stay.context, keyed, self._pages.mark()).add_done_callback(_log_failure)
        for ticket in orders.ended:
            self._stays.pop(ticket).ended.set()

    def settle(self, saves: list[Save]) -> Reports | None:
        """Adds ``saves``, and waits until no load or save touches a page."""
        self.finish(Orders(saves=saves))
        wait([*self._loads, *(lane.submit(lambda: None) for lane in self._lanes)])
        return self.reports()

    def ended_loads(self) -> list[tuple[Load, bool]]:
        """The loads that have ended since the last call, and whether each succeeded."""
        return _drain(self._loaded)

    def reports(self) -> Reports | None:
        """What has happened since the last call."""
        reports = Reports(_drain(self._found), _drain(self._saved), _drain(self._checked))
        return reports if reports != Reports() else None

    def close(self) -> None:
        """Lets the saves that were ordered finish."""
        self.line.close()
        for stay in list(self._stays.values()):
            stay.ended.set()
        for pool in (self._finders, self._loader, *self._lanes):
            pool.shutdown()
        self._pages.close()
        self._layer.close()

    def _begin(self, find: Find, tell: Answer) -> None:
        finder, self._has_begun = self._finder, True
        # Nothing of an adapter may be saved before its digest is known.
        stay = _Stay(finder, finder.context(find, self._engine_writes), is_shared=not find.lora)
        self._stays[find.ticket] = stay
        self._finders.submit(self._find, stay, find, stay.held, tell).add_done_callback(_log_failure)

    def _find(self, stay: _Stay, find: Find, prefix: Prefix, tell: Answer) -> None:
        def answer(offer: Offer) -> None:
            can_save = stay.is_shared and (stay.context.accepts(0) or not self._writes)
            must_fetch = not find.may_fetch and stay.context.was_shed and offer.stored < find.usable
            has_node = self._layer.arena is not None
            tell(Found(find.ticket, offer.blocks, offer.stored, can_save, must_fetch, has_node))

        offer = None
        try:
            # vLLM reads the processor's files again for a request that has options of its own.
            is_shared = not find.has_media or self._has_same_processor()
            if find.lora:
                lora = loras.loaded.get(find.lora)
                stay.lora, stay.key_prefix = lora, (lora and lora.key_prefix()) or b""
                is_shared &= bool(stay.key_prefix)
                find = find._replace(keys=stay.keys(list(find.keys)))
            stay.is_shared = is_shared
            for offer in stay.finder.find(stay.context, find, prefix, stay.ended) if stay.is_shared else ():
                answer(offer)
        finally:
            if offer is None:
                answer(Offer(0, stay.context.stored))
            prefix.end()
            try:
                stay.context.adopt()
            finally:
                stay.fetched.set()

    def _load(self, load: Load, held: Prefix, after: Any) -> None:
        succeeded, share = False, (0, 1) if load.is_retry else self._peers.share
        try:
            loaded, places, versions = 0, 0, hashlib.sha256()
            width = self._groups.width
            for blocks in held.batches(load.first, load.first + len(load.pages) // width):
                pages = load.pages[loaded * width : (loaded + len(blocks)) * width]
                self._pages.load(self._groups.full, blocks, pages, after, share)
                loaded, places = loaded + len(blocks), (places + tk.places(blocks)) % 2**64
                if self._peers.replicas:
                    versions.update(b"".join(block.version for block in blocks))
            for group, pages in load.checkpoint.items():
                self._pages.load(group, held.pages_of_checkpoint(group)[-len(pages) :], pages, after)
            # Before the load's end, so that the scheduler has them by then.
            if self._peers.replicas:
                self._checked.put(
                    Checked(load.request_id, self._peers.replicas, int.from_bytes(versions.digest()))
                )
            if share[1] > 1:
                self._checked.put(Checked(load.request_id, self._peers.name, places))
            succeeded = True
        finally:
            self._loaded.put((load, succeeded))

    def _save(self, context: Context, save: Save, after: Any) -> None:
        confirmed, began = False, time.monotonic()
        try:
            if save.round <= self._ended_round:
                return
            store = self._save_blocks if save.kind == "blocks" else self._save_checkpoint
            confirmed = store(context, save, after)
        finally:
            is_slow = time.monotonic() - began > self._layer.timeout / 2
            if ends_round := self._layer.has_other_ranks and is_slow and not confirmed:
                self._ended_round = save.round
            self._saved.put(Saved(save.number, confirmed, ends_round))

    def _save_blocks(self, context: Context, save: Save, after: Any) -> bool:
        if not context.accepts(save.first):
            return False
        with closing(self._pages.read_ahead(self._groups.full, save.pages, after)) as batches:
            at = 0
            for buffers in batches:
                if not context.save(save.first + at, save.keys[at : at + len(buffers)], buffers):
                    return False
                at += len(buffers)
        return True

    def _save_checkpoint(self, context: Context, save: Save, after: Any) -> bool:
        # One call takes all of it. Each batch is copied so that no more memory is pinned than for blocks.
        buffers = [
            buffer.copy()
            for group, pages in self._groups.by_group(save.first, save.pages).items()
            for batch in self._pages.read_ahead(group, pages, after)
            for buffer in batch
        ]
        is_latest = save.kind == "latest checkpoint"
        return context.save_checkpoint(save.first, save.keys, buffers, is_latest=is_latest)


def _drain(queue: SimpleQueue[T]) -> list[T]:
    return [queue.get() for _ in range(queue.qsize())]


def _log_failure(future: Future[None]) -> None:
    if error := future.exception():
        logger.error("tensorkeel: a transfer failed, and its blocks will be recomputed", exc_info=error)
