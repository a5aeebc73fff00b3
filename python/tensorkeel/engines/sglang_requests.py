"""Names the load that SGLang's thread is making, alike on all ranks.

SGLang gives every rank the same loads in the same order, and its own reductions rely on that. A request's id
alone would not do: clients choose it, and a request may load twice.
"""

from collections.abc import Callable
from contextvars import ContextVar
from itertools import count
from typing import Any

import tensorkeel as tk
from tensorkeel.engines.layer import Request

_numbers = count()
_current: ContextVar[Request | None] = ContextVar("request", default=None)


def register() -> None:
    """Has SGLang tell us where each load begins and ends."""
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    controller = "sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller.HybridCacheController"
    HookRegistry.register(f"{controller}._page_transfer", _around_load, HookType.AROUND)


def within(cache: tk.Cache) -> tk.Cache:
    """The form of ``cache`` for the load under way, if there is one."""
    return request.within(cache) if (request := _current.get()) else cache


def _around_load(load: Callable[..., Any], controller: Any, operation: Any) -> Any:
    before = _current.set(Request((next(_numbers), operation.request_id)))
    try:
        return load(controller, operation)
    finally:
        _current.reset(before)
