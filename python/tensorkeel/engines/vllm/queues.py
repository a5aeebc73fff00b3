"""Puts requests that have lost the pages of a load back among those that merely wait.

vLLM admits a load only beside the room that it keeps for prefills under way, and serves nobody else while
the first of `kv_holding_waiting` does not fit. It leaves a request in both when its load has come to nothing.
Its next load would have to fit beside its own room, and might stand before a request that has pages.
"""

from typing import Any

from vllm.v1.request import RequestStatus

from tensorkeel.engines.vllm import releases


def undo_loads(scheduler: Any, connectors: list[Any]) -> None:
    """Takes their pages from requests that have loaded blocks and not run yet. vLLM cannot preempt those."""
    for request in scheduler.requests.values():
        # Another connector may still be copying for its own.
        is_ours = any(request in connector.loaded for connector in connectors)
        is_loading = is_ours and request.status == RequestStatus.WAITING_FOR_REMOTE_KVS
        was_aborted = is_ours and request.is_finished()
        is_waiting = request.status in (RequestStatus.WAITING, RequestStatus.PREEMPTED)
        if is_loading or was_aborted or (is_waiting and releases.has_room_reserved(scheduler, request)):
            scheduler.kv_cache_manager.free(request)
            request.num_computed_tokens = 0
        if is_loading:
            scheduler.failed_recving_kv_req_ids.add(request.request_id)
    # vLLM keeps the pages of steps under way from a connector's loads. The workers are past those steps.
    while scheduler.deferred_frees:
        scheduler.kv_cache_manager.block_pool.free_blocks(reversed(scheduler.deferred_frees.popleft()[1]))


def requeue(scheduler: Any) -> None:
    """Call it before each step."""
    has_failed = scheduler.failed_recving_kv_req_ids & scheduler.finished_recving_kv_req_ids
    for request_id in has_failed:
        # Otherwise the step would free its pages, and ask for new ones in the same breath.
        scheduler._handle_blocked_waiting_request(scheduler.requests[request_id])
    if empty := [it for it in scheduler.kv_holding_waiting if not scheduler._holds_kv_blocks(it)]:
        scheduler.kv_holding_waiting.remove_requests(empty)
        for request in reversed(empty):
            releases.give_up_room(scheduler, request)
            scheduler.waiting.prepend_request(request)
