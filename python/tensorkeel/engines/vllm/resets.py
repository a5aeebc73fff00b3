"""Has a reset of vLLM's prefix cache wait for our loads and saves.

vLLM refuses a reset while any page is held, and asks a connector only afterwards. Its own cache would then
keep the blocks of the old weights. Our pages are freed by the reports of later steps, and an engine in its
caller's process makes none. So the reset is wrapped, and asks the workers itself.

vLLM does not tell a connector when it changes its weights, so all calls that may do so are wrapped too.
"""

from collections.abc import Callable
from functools import cache, partial, wraps
from typing import Any

from vllm.distributed.kv_transfer import get_kv_transfer_group

from tensorkeel.engines.vllm import queues

_UPDATES = ("reload_weights", "start_weight_update", "update_weights")


@cache
def install() -> None:
    """Call it in the scheduler's process."""
    from vllm.v1.engine.core import EngineCore

    reset = EngineCore.reset_prefix_cache

    @wraps(reset)
    def reset_prefix_cache(core: Any, *arguments: Any, **options: Any) -> Any:
        _doubt_weights(core)
        if succeeded := settle_and_reset(core, *arguments, **options):
            for connector in _ours(core.scheduler.connector):
                connector.standing.note_reset()
        return succeeded

    def settle_and_reset(
        core: Any, reset_running_requests: bool = False, reset_connector: bool = False
    ) -> Any:
        if getattr(core, "tensorkeel_was_updated", False):
            _before_update(core)  # LMCache has stored the old weights' pages that vLLM has kept until now.
        scheduler = core.scheduler
        connectors = _ours(scheduler.connector)
        # Otherwise it is refused with or without us, and waiting would only hold up those requests.
        if not connectors or (scheduler.running and not reset_running_requests):
            return reset(core, reset_running_requests, reset_connector)
        for index, connector in enumerate(connectors):
            if reset_connector:
                connector.reset_cache()  # vLLM does not get that far if its own reset raises.
            connector.settle(partial(_on_workers, core, index, "settle_worker"))
        queues.undo_loads(scheduler, connectors)
        # vLLM keeps the pages of steps under way from a connector's loads. The workers are past those steps.
        while scheduler.deferred_frees:
            scheduler.kv_cache_manager.block_pool.free_blocks(reversed(scheduler.deferred_frees.popleft()[1]))
        defers, scheduler.defer_block_free = scheduler.defer_block_free, False
        try:
            return reset(core, reset_running_requests, reset_connector)
        finally:
            scheduler.defer_block_free = defers

    call, name = EngineCore.collective_rpc, EngineCore.set_weight_version

    @wraps(call)
    def collective_rpc(core: Any, method: Any, *arguments: Any, **options: Any) -> Any:
        _doubt_weights(core)
        if method in _UPDATES:
            _before_update(core)
        return call(core, method, *arguments, **options)

    @wraps(name)
    def set_weight_version(core: Any, *arguments: Any, **options: Any) -> Any:
        _doubt_weights(core)
        _before_update(core)
        return name(core, *arguments, **options)

    resume = EngineCore.resume_scheduler

    @wraps(resume)
    def resume_scheduler(core: Any) -> None:
        _doubt_weights(core)
        _follow_weights(core)
        resume(core)

    EngineCore.reset_prefix_cache, EngineCore.resume_scheduler = reset_prefix_cache, resume_scheduler
    EngineCore.collective_rpc, EngineCore.set_weight_version = collective_rpc, set_weight_version
    EngineCore.step = _prepared(EngineCore.step)
    EngineCore.step_with_batch_queue = _prepared(EngineCore.step_with_batch_queue)


def _prepared(step: Callable[[Any], Any]) -> Callable[[Any], Any]:
    @wraps(step)
    def prepare_and_step(core: Any) -> Any:
        if _ours(core.scheduler.connector, "leave_shared_cache"):
            queues.requeue(core.scheduler)
        return step(core)

    return prepare_and_step


def _doubt_weights(core: Any) -> None:
    """Has the ranks asked for their weights before the next step."""
    scheduler, connectors = core.scheduler, _ours(core.scheduler.connector)
    for connector in connectors:
        connector.standing.is_doubted = True
    if not connectors or getattr(core, "tensorkeel_follows_weights", False):
        return
    schedule = scheduler.schedule

    def follow_and_schedule(*arguments: Any, **options: Any) -> Any:
        _follow_weights(core)
        return schedule(*arguments, **options)

    scheduler.schedule, core.tensorkeel_follows_weights = follow_and_schedule, True


def _follow_weights(core: Any) -> None:
    # Its parameters may have no memory then, and it computes nothing.
    if not core.model_executor.is_sleeping:
        for index, connector in enumerate(_ours(core.scheduler.connector)):
            connector.follow_weights(partial(_on_workers, core, index), core.reset_encoder_cache)


def _before_update(core: Any) -> None:
    core.tensorkeel_was_updated = True
    for connector in _ours(core.scheduler.connector, "leave_shared_cache"):
        connector.leave_shared_cache()


def _on_workers(core: Any, index: int, method: str, *arguments: object) -> list[Any]:
    return list(core.model_executor.collective_rpc(_in_worker, args=(index, method, *arguments)))


def _in_worker(worker: Any, index: int, method: str, *arguments: object) -> Any:
    return getattr(_ours(get_kv_transfer_group())[index], method)(*arguments)


def _ours(connector: Any, method: str = "settle_worker") -> list[Any]:
    """vLLM's `MultiConnector` holds several."""
    return [one for one in getattr(connector, "_connectors", [connector]) if hasattr(one, method)]
