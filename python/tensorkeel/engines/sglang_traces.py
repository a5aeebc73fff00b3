"""Tells the node for which request SGLang's thread counts or loads pages. Its backups belong to none."""

from collections import OrderedDict
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

import tensorkeel as tk
from tensorkeel.engines.layer import Trace

# A load follows its request's arrival at once, unless very many are queued.
_MAX_PARENTS = 4096

_current: ContextVar[Trace | None] = ContextVar("trace", default=None)
_parents: OrderedDict[str, str | None] = OrderedDict()
"""By a request's id, the `traceparent` of SGLang's span for it."""


def register() -> None:
    """Has SGLang tell us of each request, and whose pages it reads."""
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    controller = "sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller.HybridCacheController"
    for target, hook, kind in (
        ("sglang.srt.managers.scheduler.Scheduler._prefetch_kvcache", _before_prefetch, HookType.BEFORE),
        (f"{controller}._storage_hit_query", _around_read, HookType.AROUND),
        (f"{controller}._page_transfer", _around_read, HookType.AROUND),
    ):
        HookRegistry.register(target, hook, kind)


def traced(cache: tk.Cache) -> tk.Cache:
    """The form of ``cache`` for the read under way, if there is one."""
    return cache.traced(*trace) if (trace := _current.get()) else cache


def _before_prefetch(_: Any, request: Any, *__: Any, **___: Any) -> None:
    if (context := request.time_stats.trace_ctx).tracing_enable:
        from opentelemetry.propagate import inject

        headers: dict[str, str] = {}
        inject(headers, context.root_span_context)
        _parents[request.rid] = headers.get("traceparent")
        if len(_parents) > _MAX_PARENTS:
            _parents.popitem(last=False)


def _around_read(read: Callable[..., Any], controller: Any, operation: Any) -> Any:
    before = _current.set(Trace(str(operation.request_id), _parents.get(operation.request_id)))
    try:
        return read(controller, operation)
    finally:
        _current.reset(before)
