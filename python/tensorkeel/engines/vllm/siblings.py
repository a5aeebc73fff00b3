"""Lets other connectors stand beside ours under vLLM's `MultiConnector`.

That gives every child the first one's handshake, ends if two answer a prefill, and tells no child what
another has loaded.
"""

from collections.abc import Callable
from functools import cache, partial, wraps
from typing import Any
from weakref import WeakSet

from tensorkeel.engines.vllm.follower import ours

Call = Callable[..., Any]


class ForeignPages:
    """Follows the pages that another connector has filled, and those that were computed after them.

    Nothing says with which weights they were made, so a request that reads one saves nothing.
    """

    def __init__(self, manager: Any, is_loaded_by_us: Callable[[Any], bool], readers: WeakSet[Any]) -> None:
        self._is_loaded_by_us, self._readers = is_loaded_by_us, readers
        self._pages: set[int] = set()
        self._is_for_a_reader = False
        manager.allocate_slots = partial(self._allocate, manager.allocate_slots)
        manager.block_pool.get_new_blocks = partial(self._take, manager.block_pool.get_new_blocks)

    def _allocate(self, allocate: Call, request: Any, *arguments: Any, **options: Any) -> Any:
        is_loaded = options.get("num_external_computed_tokens") and not self._is_loaded_by_us(request)
        hit = options.get("new_computed_blocks")
        if is_loaded or (hit and not all(map(self._pages.isdisjoint, hit.get_block_ids()))):
            self._readers.add(request)
        self._is_for_a_reader = request in self._readers
        return allocate(request, *arguments, **options)

    def _take(self, take: Call, count: int) -> Any:
        pages = take(count)
        note = self._pages.update if self._is_for_a_reader else self._pages.difference_update
        note(page.block_id for page in pages)
        return pages


@cache
def install() -> None:
    """Call it in the scheduler's process and in each worker's. It changes no engine that lacks us."""
    from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector

    def wrapped(call: Call, wrapper: Call) -> Call:
        def choose(parent: Any, *arguments: Any) -> Any:
            has_siblings = 0 < len(ours(parent)) < len(parent.sub_connectors)
            return wrapper(call, parent, *arguments) if has_siblings else call(parent, *arguments)

        return wraps(call)(choose)

    wrappers: dict[str, Call] = {
        "bind_kv_cache_manager": _bind,
        "get_handshake_metadata": _gather_handshakes,
        "set_xfer_handshake_metadata_pp_aware": _deal_handshakes,
        "_aggregate_request_finished": _answer,
    }
    for name, wrapper in wrappers.items():
        setattr(MultiConnector, name, wrapped(getattr(MultiConnector, name), wrapper))


def _bind(bind: Call, parent: Any, manager: Any) -> None:
    def is_loaded_by_us(request: Any) -> bool:
        return parent.sub_connectors[parent._requests_to_connector[request.request_id]] in ours(parent)

    bind(parent, manager)
    for connector in ours(parent):
        ForeignPages(manager, is_loaded_by_us, connector.readers_of_foreign_pages)


def _gather_handshakes(_: Call, parent: Any) -> list[Any]:
    return [child.get_handshake_metadata() for child in parent.sub_connectors]


def _deal_handshakes(_: Call, parent: Any, by_rank: dict[Any, list[Any]]) -> None:
    for index, child in enumerate(parent.sub_connectors):
        if own := {rank: each[index] for rank, each in by_rank.items() if each[index] is not None}:
            child.set_xfer_handshake_metadata_pp_aware(own)


def _answer(aggregate: Call, parent: Any, request: Any, finish: Call) -> Any:
    """If another connector hands a prefill over too, the decoder is told only of that."""
    answers = {child: finish(child) for child in parent.sub_connectors}
    theirs = (told or {} for child, (_, told) in answers.items() if child not in ours(parent))
    if any("do_remote_prefill" in told or "do_remote_decode" in told for told in theirs):
        answers |= {child: (answers[child][0], None) for child in ours(parent)}
    return aggregate(parent, request, answers.__getitem__)
