"""Wraps the calls of vLLM's core that a connector must hear of, and is not told about.

vLLM refuses a reset while any page is held, and asks a connector only afterwards. Its own cache would then
keep the blocks of the old weights. Our pages are freed by the reports of later steps, and an engine in its
caller's process makes none. So the reset is wrapped, and asks the workers itself.

So are steps, and all calls that may change the weights, for the `Follower`.
"""

from collections.abc import Callable
from functools import cache, partial, wraps
from typing import Any

from tensorkeel.engines.vllm import queues
from tensorkeel.engines.vllm.follower import Follower, on_workers, ours, sharing

_UPDATES = ("reload_weights", "start_weight_update", "update_weights")

Call = Callable[..., Any]


@cache
def install() -> None:
    """Call it in the scheduler's process, before the core has chosen its way to step."""
    from vllm.v1.engine.core import EngineCore

    def wrapped(call: Call, wrapper: Call) -> Call:
        return wraps(call)(lambda *arguments, **options: wrapper(call, *arguments, **options))

    wrappers: dict[str, Call] = {
        "reset_prefix_cache": _reset,
        "collective_rpc": _call_workers,
        "set_weight_version": _name_weights,
        "resume_scheduler": _resume,
        "add_request": _add_request,
        "add_lora": _change_adapters,
        "remove_lora": _change_adapters,
        "step": _step,
        "step_with_batch_queue": _step,
    }
    for name, wrapper in wrappers.items():
        setattr(EngineCore, name, wrapped(getattr(EngineCore, name), wrapper))


def _reset(reset: Call, core: Any, *arguments: Any, **options: Any) -> Any:
    Follower.of(core).before_reset(core)
    if succeeded := _settle_and_reset(reset, core, *arguments, **options):
        Follower.of(core).after_reset(core)
    return succeeded


def _settle_and_reset(
    reset: Call, core: Any, reset_running_requests: bool = False, reset_connector: bool = False
) -> Any:
    scheduler = core.scheduler
    connectors = ours(scheduler.connector)
    # Otherwise it is refused with or without us, and waiting would only hold up those requests.
    if not connectors or (scheduler.running and not reset_running_requests):
        return reset(core, reset_running_requests, reset_connector)
    for index, connector in enumerate(connectors):
        if reset_connector:
            connector.reset_cache()  # vLLM does not get that far if its own reset raises.
        connector.settle(partial(on_workers, core, index, "settle_worker"))
    queues.undo_loads(scheduler, connectors)
    # vLLM keeps the pages of steps under way from a connector's loads. The workers are past those steps.
    while scheduler.deferred_frees:
        scheduler.kv_cache_manager.block_pool.free_blocks(reversed(scheduler.deferred_frees.popleft()[1]))
    defers, scheduler.defer_block_free = scheduler.defer_block_free, False
    try:
        return reset(core, reset_running_requests, reset_connector)
    finally:
        scheduler.defer_block_free = defers


def _call_workers(call: Call, core: Any, method: Any, *arguments: Any, **options: Any) -> Any:
    Follower.of(core).doubt()
    if method in _UPDATES:
        Follower.of(core).before_update(core)
    return call(core, method, *arguments, **options)


def _name_weights(name: Call, core: Any, *arguments: Any, **options: Any) -> Any:
    Follower.of(core).doubt()
    Follower.of(core).before_update(core)
    return name(core, *arguments, **options)


def _resume(resume: Call, core: Any) -> None:
    Follower.of(core).doubt()
    Follower.of(core).look(core)
    resume(core)


def _add_request(add: Call, core: Any, *arguments: Any, **options: Any) -> Any:
    Follower.of(core).has_new_request = True
    return add(core, *arguments, **options)


def _change_adapters(change: Call, core: Any, *arguments: Any, **options: Any) -> Any:
    outcome = change(core, *arguments, **options)
    Follower.of(core).look(core)
    return outcome


def _step(step: Call, core: Any) -> Any:
    from vllm.v1.engine.core import EngineCoreProc

    if sharing(core):
        Follower.of(core).before_step(core, is_in_callers_process=not isinstance(core, EngineCoreProc))
        queues.requeue(core.scheduler)
    return step(core)
