"""Lets other connectors stand beside ours under vLLM's `MultiConnector`.

That ends if two answer a prefill, and tells no child what another has loaded.
"""

from collections.abc import Callable
from functools import partial
from typing import Any
from weakref import WeakSet

from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector

from tensorkeel.engines.vllm import releases
from tensorkeel.engines.vllm.follower import ours
from tensorkeel.engines.vllm.releases import Call


class ForeignPages:
    """Follows the pages that another connector has filled, and those that were computed after them.

    Nothing says with which weights they were made, so a request that reads one saves nothing.
    """

    def __init__(self, manager: Any, is_loaded_by_us: Callable[[Any], bool], readers: WeakSet[Any]) -> None:
        self._is_loaded_by_us, self._readers = is_loaded_by_us, readers
        self._pages: set[int] = set()
        self._is_for_a_reader = False
        releases.replace(manager, "allocate_slots", self._allocate)
        releases.replace(manager.block_pool, "get_new_blocks", self._take)

    def _allocate(self, allocate: Call, request: Any, *arguments: Any, **options: Any) -> Any:
        is_loaded = options.get("num_external_computed_tokens") and not self._is_loaded_by_us(request)
        hit = options.get("new_computed_blocks")
        if is_loaded or (hit and not all(map(self._pages.isdisjoint, hit.get_block_ids()))):
            self._readers.add(request)
        self._is_for_a_reader = request in self._readers
        return allocate(request, *arguments, **options)

    def _take(self, take: Call, *arguments: Any, **options: Any) -> Any:
        pages = take(*arguments, **options)
        note = self._pages.update if self._is_for_a_reader else self._pages.difference_update
        note(page.block_id for page in pages)
        return pages


def bind(manager: Any, readers: WeakSet[Any]) -> None:
    """For a connector that is being bound to ``manager``. It keeps the ``readers`` of foreign pages."""
    parent = releases.caller(MultiConnector)
    if not parent or len(ours(parent)) == len(parent.sub_connectors):
        return
    own, chosen = [parent.sub_connectors.index(it) for it in ours(parent)], parent._requests_to_connector
    ForeignPages(manager, lambda request: chosen.get(request.request_id) in own, readers)
    releases.replace(parent, "_aggregate_request_finished", partial(_answer, parent))


def _answer(parent: Any, aggregate: Call, request: Any, finish: Call) -> Any:
    """If another connector hands a prefill over too, the decoder is told only of that."""
    answers = {child: finish(child) for child in parent.sub_connectors}
    theirs = (told or {} for child, (_, told) in answers.items() if child not in ours(parent))
    if any("do_remote_prefill" in told or "do_remote_decode" in told for told in theirs):
        answers |= {child: (answers[child][0], None) for child in ours(parent)}
    return aggregate(request, answers.__getitem__)
