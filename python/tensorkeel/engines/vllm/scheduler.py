"""The scheduler's half of the connector. It decides, and never calls the layer.

vLLM is promised the blocks that every worker holds or is receiving. If some do not arrive, the load fails,
and vLLM asks again. It is then promised only what is pinned. Loads are asynchronous, so a request never runs
on pages that are not there yet, and nothing that was computed from a failed load can be saved.
"""

import math
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import wraps
from itertools import count
from typing import Any, TypeVar, cast
from weakref import WeakSet

from vllm.v1.core import kv_cache_utils

import tensorkeel as tk
from tensorkeel.engines import tenants
from tensorkeel.engines.identity import digest
from tensorkeel.engines.layer import Trace
from tensorkeel.engines.vllm import loras, releases
from tensorkeel.engines.vllm.groups import Groups
from tensorkeel.engines.vllm.lines import Lines
from tensorkeel.engines.vllm.messages import Find, Found, Load, Orders, Reports, Save, SaveKind
from tensorkeel.engines.vllm.rounds import Rounds

Method = TypeVar("Method", bound=Callable[..., Any])

# vLLM asks about its whole queue, and whatever is found stays pinned until its request is scheduled.
MAX_WAITING_WITH_PINS = 16
# So many more may look at what this host has. Those that need no fetch then wait for none.
_MAX_LOOKING = 8
# Requests that are only queued leave room for those that vLLM asks about, such as one that was preempted.
_MAX_FOUND_AHEAD = MAX_WAITING_WITH_PINS // 2
# So do requests that wait for a prefiller, which may be dead.
_MAX_HANDED_OVER = MAX_WAITING_WITH_PINS // 2
# How long a step may be held up, in all, for the finds that have begun since the last.
PATIENCE_S = 0.004
# Each save becomes a chunk at least, and the directory's work goes by chunks. So saves wait for a full one.
GATHERED_BYTES, _GATHERED_BLOCKS = 32 << 20, 1024
# Among the `kv_transfer_params` that a prefiller answers with.
NAMESPACE_PARAM = "tensorkeel_namespace"


@dataclass
class _Stay:
    ticket: int
    request: Any
    preemptions: int
    handed_over: bool
    is_retry: bool
    may_fetch: bool
    began: float
    answers: list[Found] = field(default_factory=list)
    first_to_load: int = 0
    leader: "_Loading | None" = None
    """The one load of the same blocks that it waits for, or has waited for."""
    has_run: bool = False
    saved: int = 0
    """Blocks from the start that are stored or on their way."""
    checkpointed: int = 0
    """After how many blocks its latest checkpoint is, stored or on its way."""
    lost_a_save: bool = False


@dataclass
class _Loading:
    keys: dict[int, bytes]
    """By their positions."""
    digests: dict[str, set[int]] = field(default_factory=dict)
    """See `Checked`."""
    has_ended: bool = False

    def is_mostly(self, keys: list[bytes], first: int, end: int) -> bool:
        """Whether the two loads have half of the longer in common. Less is not worth a wait."""
        middle = first + max(end - first, len(self.keys)) // 2
        return middle < end and self.keys.get(middle) == keys[middle]


@dataclass
class _Saving:
    stay: _Stay
    pages: list[Any]
    count: int
    outcomes: list[bool] = field(default_factory=list)


def _locked(method: Method) -> Method:
    """Keeps `Scheduler.arrived` out."""

    @wraps(method)
    def locked(scheduler: "Scheduler", *arguments: Any) -> Any:
        with scheduler._lock:
            return method(scheduler, *arguments)

    return cast(Method, locked)


class Scheduler:
    """Turns vLLM's decisions into `Orders`, and the workers' `Reports` into answers for vLLM."""

    def __init__(self, manager: Any, groups: Groups, workers: int, role: str, timeout: float) -> None:
        self.namespaces: list[str] = []
        """Those of the workers, once they have started."""
        self.lines: Lines | None = None
        self.block_bytes = 1
        self.may_share_media: Callable[[], bool] = lambda: False
        self.readers_of_foreign_pages: WeakSet[Any] = WeakSet()
        self._patience = PATIENCE_S
        self._awaited: set[int] = set()
        """The tickets whose answers the coming step waits for."""
        self._manager, self._groups, self._block_tokens = manager, groups, groups.block_tokens
        self._workers, self._role, self._timeout = workers, role, timeout
        self._tickets, self._save_numbers = count(), count()
        self._lock = threading.RLock()
        self._arriving: dict[str, float] = {}
        """Since when each request has had a find, until vLLM queues it."""
        self._queued: dict[str, Any] = {}
        self._turned_away: dict[str, float] = {}
        self._must_fetch: set[str] = set()
        self._stalled_at = -math.inf
        """When a find has last waited in vain."""
        self._loading: dict[str, _Loading] = {}
        self._adapters: dict[str, loras.Use] = {}
        """Of all requests with pages. Even one that shares nothing leaves those in vLLM's own cache."""
        self._stays: dict[str, _Stay] = {}
        self._waiting: dict[int, _Stay] = {}
        self._saving: dict[int, _Saving] = {}
        self._orders = Orders()
        self._rounds = Rounds(timeout)
        self._retired = False
        self._counts: dict[str, float] = {}
        self.has_node = True
        """Whether every rank's node has answered at the last lookup."""
        self._spanning: WeakSet[Any] = WeakSet()
        """The requests that began under other weights."""

    @property
    def namespace_digest(self) -> str | None:
        """Equal among engines that share blocks."""
        # The root of all keys follows from their algorithm and seed. Without prefix caching there is none.
        root = getattr(kv_cache_utils, "NONE_HASH", None)
        return digest([self.namespaces, root]) if self.namespaces else None

    @property
    def holds_pages(self) -> bool:
        """Whether saves keep pages from being reused."""
        return bool(self._saving)

    def take_counts(self) -> dict[str, float]:
        """What the counters in `metrics` have gained since the last call."""
        counts, self._counts = self._counts, {}
        return counts

    def count(self, name: str, more: float) -> None:
        """Adds to one of those."""
        self._counts[name] = self._counts.get(name, 0) + more

    @_locked
    def arrived(self, request: Any) -> None:
        """vLLM queues it only after the step under way. By then its find is answered, and holds up nobody."""
        has_room = not self._queued and len(self._waiting) < _MAX_FOUND_AHEAD
        is_new = not request.resumable and request.request_id not in self._stays
        if self.lines and has_room and is_new and self.may_share(request):
            self._begin(request, self._is_handed_over(request))
            self._arriving[request.request_id] = time.monotonic()

    @_locked
    def queued(self, request: Any) -> None:
        """Its blocks are fetched while it waits for its turn."""
        if self._arriving.pop(request.request_id, None) is None and self.may_share(request):
            self._queued[request.request_id] = request
            if self.lines:
                self._find_ahead()

    @_locked
    def loadable_tokens(self, request: Any, computed_tokens: int) -> int | None:
        """How many tokens after ``computed_tokens`` can be loaded, or `None` if that is not known yet."""
        if not self.may_share(request):
            return 0
        stay = self._stays.get(request.request_id)
        is_current = stay is not None and stay.preemptions == request.num_preemptions
        if not (stay and is_current and stay.ticket in self._waiting):
            # If it is current, it is back because its load failed.
            if stay and is_current and stay.is_retry:
                return 0
            tokens, earlier = self._begin_in_time(request, is_retry=is_current), stay
            if (stay := self._stays.get(request.request_id)) is None or stay is earlier:
                return tokens
        self._await_answers(stay)
        if len(stay.answers) < self._workers:
            return None
        if any(answer.must_fetch for answer in stay.answers):
            self._end_stay(request.request_id)
            self._must_fetch.add(request.request_id)
            return None
        stay.saved = min(answer.stored for answer in stay.answers)
        stay.first_to_load = computed_tokens // self._block_tokens
        held = {answer.held for answer in stay.answers}
        # A hybrid resumes only at the very checkpoint that every rank holds.
        blocks = stay.checkpointed = 0 if self._groups.reach and len(held) > 1 else min(held)
        if request.session_id and 0 < blocks == self._groups.last_checkpoint(request.num_prompt_tokens):
            stay.checkpointed -= 1  # It may be another session's, and this one must end with its own.
        if blocks <= (first := stay.first_to_load):
            return 0
        # vLLM shares loaded pages only once their load has ended. Siblings then need no copy of their own.
        keys = self._groups.keys(request)
        alike = (it for it in self._loading.values() if it.is_mostly(keys, first, blocks))
        stay.leader = stay.leader or next(alike, None)
        return None if _follows(stay) else (blocks - first) * self._block_tokens

    @_locked
    def allocated(self, request: Any, pages: Sequence[list[int]], external_tokens: int) -> None:
        """vLLM has made room for the request, and expects ``external_tokens`` to be loaded."""
        if request.lora_request:
            self._adapters[request.request_id] = loras.use_of(request.lora_request)
        self._queued.pop(request.request_id, None)
        self._turned_away.pop(request.request_id, None)
        self._must_fetch.discard(request.request_id)
        stay = self._stays.get(request.request_id)
        if stay is None or self._waiting.pop(stay.ticket, None) is None:
            return
        first = stay.first_to_load
        end = first + external_tokens // self._block_tokens
        checkpoint = {}
        for group, at in self._groups.checkpoint(end).items():
            # Earlier pages are vLLM's own hit, which other requests may be reading. Page 0 stands for none.
            start = max(at.start, first * self._block_tokens // self._groups.reach[group].page_tokens)
            if own := list(filter(None, pages[group][start : at.stop])):
                checkpoint[group] = own
        full = self._groups.pages(pages, first, end)
        self._orders.loads.append(
            Load(stay.ticket, request.request_id, first, full, checkpoint, stay.is_retry)
        )
        if full:
            self._loading[request.request_id] = _Loading(
                dict(enumerate(self._groups.keys(request)[first:end], first))
            )
        self.count("tensorkeel_loaded_tokens", external_tokens)

    def end_loads(self, request_ids: set[str]) -> set[str]:
        """Returns those that must fail, since their ranks have read different copies or versions."""
        ended = {name: self._loading.pop(name) for name in request_ids & self._loading.keys()}
        for loading in ended.values():
            loading.has_ended = True
        return {name for name, it in ended.items() if any(len(seen) > 1 for seen in it.digests.values())}

    @_locked
    def finished(self, request: Any) -> bool:
        """The request is over, and vLLM is about to free its pages. True if its blocks can be expected."""
        self._adapters.pop(request.request_id, None)
        stay = self._stays.get(request.request_id)
        # vLLM counts tokens as computed while they are still being loaded.
        if stay and stay.has_run:
            self._save(stay, request.num_computed_tokens, at_once=True)
        self._end(request.request_id)
        if not (stay and stay.has_run and self._may_save(stay)):
            return False
        return not stay.lost_a_save and all(answer.can_save for answer in stay.answers)

    @_locked
    def orders(self, scheduled_tokens: dict[str, int]) -> Orders:
        """What the workers are to do around a step that computes so many tokens of each request."""
        for request_id, tokens in scheduled_tokens.items():
            if adapter := self._adapters.get(request_id):
                self._orders.adapters.add(adapter)
            if stay := self._stays.get(request_id):
                stay.has_run = True
                self._save(
                    stay, stay.request.num_computed_tokens + tokens, self.is_for_a_decoder(stay.request)
                )
        for name in [name for name, at in self._arriving.items() if time.monotonic() > at + self._timeout]:
            self._end(name)  # vLLM may have turned it away.
        self._find_ahead()
        self._patience, self._awaited = PATIENCE_S, set()
        if self.lines:
            self._orders.finds_sent_ahead = self.lines.sent
            # Nobody asks for the answers about requests that have ended.
            if self._orders.ended:
                self.hear(Reports(self.lines.answers(0)))
        orders, self._orders = self._orders, Orders()
        return orders

    @_locked
    def hear(self, reports: Reports) -> None:
        """Takes in what the workers have finished."""
        for request_id, peers, value in reports.checked:
            self._loading[request_id].digests.setdefault(peers, set()).add(value)
        for found in reports.found:
            if stay := self._waiting.get(found.ticket):
                stay.answers.append(found)
                if len(stay.answers) == self._workers:
                    self.has_node = all(it.has_node for it in stay.answers)
                    self.count("tensorkeel_lookups", 1)
                    self.count("tensorkeel_lookup_seconds", (now := time.monotonic()) - stay.began)
                    if now - stay.began >= self._timeout and not (found.stored or stay.handed_over):
                        self._stalled_at = now
        for number, confirmed, ends_round in reports.saved:
            if ends_round:
                self._rounds.end()
            saving = self._saving[number]
            saving.outcomes.append(confirmed)
            if len(saving.outcomes) == self._workers:
                del self._saving[number]
                self._manager.block_pool.free_blocks(reversed(saving.pages))
                is_saved = all(saving.outcomes)
                saving.stay.lost_a_save |= not is_saved
                self.count("tensorkeel_saved_pages" if is_saved else "tensorkeel_unsaved_pages", saving.count)

    @_locked
    def settle(self, on_workers: Callable[[list[Save]], list[Reports | None]]) -> None:
        """Lets go of every page. ``on_workers`` returns once they have done all saves, also those given."""
        saves, self._orders.saves = self._orders.saves, []
        for reports in filter(None, on_workers(saves)):
            self.hear(reports)
        # The reports of the others are in a step whose output vLLM has yet to read.
        for saving in self._saving.values():
            self._manager.block_pool.free_blocks(reversed(saving.pages))
            saving.pages = []

    @_locked
    def retire(self) -> None:
        """Neither loads nor saves until `rejoin`."""
        self._retired = True
        self._queued.clear()
        for request_id in list(self._stays):
            self._end(request_id)

    def rejoin(self) -> None:
        """Loads and saves again, for requests that have yet to get their pages."""
        self._retired = False

    def exclude(self, requests: Iterable[Any]) -> None:
        """These neither load nor save, even after a preemption."""
        self._spanning.update(requests)

    def is_from_another_namespace(self, request: Any) -> bool:
        """Whether its prefiller has said that it stores blocks where this engine does not look."""
        theirs = (request.kv_transfer_params or {}).get(NAMESPACE_PARAM)
        return self.namespace_digest is not None and theirs not in (None, self.namespace_digest)

    def is_for_a_decoder(self, request: Any) -> bool:
        """Whether another engine may be waiting for its blocks."""
        return self._role == "kv_producer" or bool((request.kv_transfer_params or {}).get("do_remote_decode"))

    def _is_handed_over(self, request: Any) -> bool:
        told = request.kv_transfer_params or {}
        # Another connector's prefiller names itself, and sends the pages its own way.
        is_told_to_wait = told.get("do_remote_prefill") and not told.get("remote_engine_id")
        return bool(is_told_to_wait) and not (
            request.num_preemptions or self.is_from_another_namespace(request)
        )

    def may_share(self, request: Any) -> bool:
        """Whether its blocks may be loaded and saved."""
        if self._retired or request in self._spanning or tenants.is_malformed(request.cache_salt):
            return False
        return releases.reads_the_cache(request) and (not request.mm_features or self.may_share_media())

    def _may_save(self, stay: _Stay) -> bool:
        # A rank that can save would wait for one that cannot.
        is_agreed = len({answer.can_save for answer in stay.answers}) <= 1
        is_own = not (self.readers_of_foreign_pages and stay.request in self.readers_of_foreign_pages)
        is_allowed = self._role != "kv_consumer" and is_agreed and is_own
        return is_allowed and self._rounds.may_save(self.holds_pages)

    def _find_ahead(self) -> None:
        while self._queued and len(self._waiting) < _MAX_FOUND_AHEAD:
            request = next(iter(self._queued.values()))
            self._begin(request, self._is_handed_over(request))

    def _await_answers(self, stay: _Stay) -> None:
        while self.lines and len(stay.answers) < self._workers:
            patience, began = self._patience if stay.ticket in self._awaited else 0, time.monotonic()
            self.hear(Reports(self.lines.answers(patience)))
            if not patience:
                return
            self._patience = max(0, patience - (time.monotonic() - began))

    def _begin_in_time(self, request: Any, is_retry: bool) -> int | None:
        """`None` while the request is to wait, and 0 once the finds that keep it waiting have stalled."""
        now, name = time.monotonic(), request.request_id
        since = self._turned_away.setdefault(name, now)
        # Those that wait for a sibling pin the same blocks as that.
        waiting = [it for it in self._waiting.values() if not _follows(it)]
        fetching = [it for it in waiting if it.may_fetch]
        handed_over = self._is_handed_over(request) and not is_retry
        if handed_over and sum(it.handed_over for it in waiting) >= _MAX_HANDED_OVER:
            if now - since <= self._timeout:
                return None
            handed_over = False
        may_look = not (handed_over or is_retry or name in self._must_fetch)
        if len(fetching) < MAX_WAITING_WITH_PINS:
            self._begin(request, handed_over, is_retry)
        elif may_look and len(waiting) - len(fetching) < _MAX_LOOKING:
            self._begin(request, handed_over, may_fetch=False)
            self._turned_away[name] = since
        elif since + self._timeout <= self._stalled_at:
            # Its old stay, if it has one, knows nothing of the pages that it will get.
            self._end_stay(name)
            return 0
        return None

    def _begin(self, request: Any, handed_over: bool, is_retry: bool = False, may_fetch: bool = True) -> None:
        self._end(request.request_id)
        ticket, now = next(self._tickets), time.monotonic()
        stay = _Stay(ticket, request, request.num_preemptions, handed_over, is_retry, may_fetch, now)
        self._stays[request.request_id] = self._waiting[stay.ticket] = stay
        # The last token is always computed, for its logits.
        usable = (request.num_tokens - 1) // self._block_tokens
        session, keys = request.session_id or None, tk.Keys(self._groups.keys(request))
        lora = request.lora_request and loras.name_of(request.lora_request)
        has_media = bool(request.mm_features)
        tenant = tenants.in_salt(request.cache_salt)
        find = Find(stay.ticket, session, keys, usable, handed_over, is_retry, has_media, lora, tenant)
        trace = Trace(request.request_id, (request.trace_headers or {}).get("traceparent"))
        find = find._replace(may_fetch=may_fetch, trace=trace)
        if handed_over:
            find = find._replace(prefilled=self._groups.last_checkpoint(request.num_tokens))
        # Opening a session would fence off its saves, so it must not overtake those.
        is_saving = session and any(it.stay.request.session_id == session for it in self._saving.values())
        if self.lines is None or is_saving:
            self._orders.finds.append(find)
            return
        self.lines.send(find)
        if not handed_over:
            self._awaited.add(stay.ticket)

    def _end(self, request_id: str) -> None:
        self._arriving.pop(request_id, None)
        self._queued.pop(request_id, None)
        self._turned_away.pop(request_id, None)
        self._must_fetch.discard(request_id)
        self._end_stay(request_id)

    def _end_stay(self, request_id: str) -> None:
        if stay := self._stays.pop(request_id, None):
            self._waiting.pop(stay.ticket, None)
            self._orders.ended.append(stay.ticket)

    def _save(self, stay: _Stay, computed_tokens: int, at_once: bool) -> None:
        request, first, keys = stay.request, stay.saved, self._groups.keys(stay.request)
        # Only tokens that are final have hashes, so a speculated one is never saved.
        end = min(computed_tokens // self._block_tokens, len(keys))
        if not self._may_save(stay):
            return
        checkpoints = self._new_checkpoints(stay, end) if self._groups.reach else {}
        if self._groups.reach and request.session_id:
            # Later blocks would replace the checkpoint at the session's end, and nobody can resume from them.
            end = min(end, max(stay.checkpointed, self._groups.last_checkpoint(request.num_prompt_tokens)))
        if end > first and not (at_once or checkpoints):
            end -= (end - first) % min(_GATHERED_BLOCKS, max(1, GATHERED_BYTES // self.block_bytes))
        if end > first and (pages := self._groups.pages(self._pages(stay), first, end)):
            stay.saved = first + len(pages) // self._groups.width
            self._order_save(stay, "blocks", first, keys[first : stay.saved], pages)
        for blocks, (kinds, pages) in checkpoints.items():
            for kind in kinds:
                self._order_save(stay, kind, blocks, self._groups.checkpoint_keys(keys, blocks), pages)
            if "latest checkpoint" in kinds:
                # It replaces any later blocks that the session had.
                stay.saved = min(stay.saved, blocks)

    def _new_checkpoints(self, stay: _Stay, end: int) -> dict[int, tuple[list[SaveKind], list[Any]]]:
        """Those that vLLM keeps itself: at the prompt's end, where prompts part, and at its interval.

        By the blocks before each, it gives how that is to be saved, and its pages.
        """
        request, size, found = stay.request, self._block_tokens, {}
        prompt_end = self._groups.last_checkpoint(request.num_prompt_tokens)
        lasting = {request.shared_prefix_boundary // size}
        if interval := (self._manager.kv_cache_config.prefix_cache_retention_interval or 0) // size:
            lasting.update(range(end - end % interval, stay.checkpointed, -interval))
        if not request.session_id:
            lasting.add(prompt_end)
        for blocks in sorted(place for place in {prompt_end, *lasting} if stay.checkpointed < place <= end):
            stay.checkpointed, table, reach = blocks, self._pages(stay), self._groups.reach
            places = self._groups.checkpoint(blocks)
            pages = [page for group, at in places.items() for page in table[group][at.start : at.stop]]
            ends = [(at + 1) * reach[group].page_tokens for group in places for at in places[group]]
            # A state changes in place. Only one that vLLM has cached under this very prefix stays as it is.
            if pages and [page.block_hash_num_tokens for page in pages] == ends:
                kinds: list[SaveKind] = ["checkpoint"] if blocks in lasting else []
                if request.session_id and blocks >= prompt_end:
                    kinds.append("latest checkpoint")
                found[blocks] = kinds, pages
        return found

    def _pages(self, stay: _Stay) -> Any:
        return self._manager.get_blocks(stay.request.request_id).blocks

    def _order_save(
        self, stay: _Stay, kind: SaveKind, first: int, keys: list[bytes], pages: list[Any]
    ) -> None:
        # A reference of our own keeps the pages through a preemption and past the request's end.
        self._manager.block_pool.touch(pages)
        ids = [page.block_id for page in pages]
        order = Save(stay.ticket, next(self._save_numbers), first, keys, ids, kind, self._rounds.number)
        self._saving[order.number] = _Saving(stay, pages, len(pages))
        self._orders.saves.append(order)


def _follows(stay: _Stay) -> bool:
    return stay.leader is not None and not stay.leader.has_ended
