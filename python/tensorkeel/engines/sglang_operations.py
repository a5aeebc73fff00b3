"""Tells the backend of the whole load or backup for which SGLang's thread calls it, 128 pages at a time.

SGLang gives every rank the same operations in the same order, and its own reductions rely on that. So their
numbers name them alike on all ranks. A request's id would not do: clients choose it, and one may load twice.
"""

from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from typing import Any

import tensorkeel as tk
from tensorkeel.engines.layer import Request

# Pages are stored within a few steps, or else when they are evicted. Those that are forgotten go by keys.
_MAX_OWNED_NODES = 1 << 16


@dataclass
class Operation:
    """Its pages are known by SGLang's hashes."""

    earlier: list[str]
    pages: list[str]
    request: Request | None = None
    companions: list[str] = field(default_factory=list)
    """The further pools that have a page at the index of each KV page, as an indexer's."""
    session: str | None = None
    done: int = 0
    """How many pages the calls so far were for."""
    blocks: Iterator[tk.Block] | None = None
    """Those of the other pages, once a load has begun."""
    turn: tk.Turn | None = None


_current: ContextVar[Operation | None] = ContextVar("operation", default=None)
_sessions: OrderedDict[str, str | None] = OrderedDict()
"""By the last page of a node in SGLang's tree that is not stored yet, the session that has added it."""


def register() -> None:
    """Has SGLang tell us where each operation begins and ends, and whose pages it stores."""
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    hybrid, plain = "mem_cache.hybrid_cache.hybrid_cache_controller", "managers.cache_controller"
    tree = "mem_cache.unified_radix_cache.UnifiedRadixCache"
    for target, hook, kind in (
        (
            f"{hybrid}.HybridCacheController._page_transfer",
            partial(_around, "load", count()),
            HookType.AROUND,
        ),
        (
            f"{hybrid}.HybridCacheController._page_backup",
            partial(_around, "backup", count()),
            HookType.AROUND,
        ),
        (f"{plain}.StorageOperation.__init__", _after_making, HookType.AFTER),
        (f"{tree}.prefetch_from_storage", _before_prefetch, HookType.BEFORE),
        (f"{tree}.insert", _after_insert, HookType.AFTER),
    ):
        HookRegistry.register(f"sglang.srt.{target}", hook, kind)


def of(pages: list[str], extra_info: Any) -> Operation:
    """The one under way if these are its next ``pages``. Any other call is an operation by itself."""
    whole = _current.get()
    if whole and whole.pages[whole.done : whole.done + len(pages)] == pages:
        return whole
    return Operation(earlier_pages(extra_info), pages, whole.request if whole else None, companions())


def within(cache: tk.Cache) -> tk.Cache:
    """The form of ``cache`` for the operation under way, if there is one."""
    return whole.request.within(cache) if (whole := _current.get()) and whole.request else cache


def companions() -> list[str]:
    """Those of the operation under way."""
    return whole.companions if (whole := _current.get()) else []


def companions_among(transfers: Any) -> list[str]:
    """See `Operation.companions`."""
    return sorted(str(it.name) for it in transfers or () if it.indices_from_pool == "kv")


def earlier_pages(told: Any) -> list[str]:
    """Those before the pages of an operation or a call, if SGLang names them."""
    return (told and told.prefix_keys) or []


def _around(kind: str, numbers: Iterator[int], run: Callable[..., Any], controller: Any, theirs: Any) -> Any:
    ours = Operation(earlier_pages(theirs), theirs.hash_value, Request((kind, next(numbers))))
    ours.companions, ours.session = companions_among(theirs.pool_transfers), theirs.tensorkeel_session
    before = _current.set(ours)
    try:
        return run(controller, theirs)
    finally:
        _current.reset(before)


def _after_making(_: None, operation: Any, /, *__: Any, **___: Any) -> None:
    """This runs in the scheduler's own order, so all ranks find the same."""
    # Without the earlier pages, nothing says where in a session these belong.
    is_placed = operation.hash_value and operation.prefix_keys is not None
    operation.tensorkeel_session = _sessions.pop(operation.hash_value[-1], None) if is_placed else None


def _before_prefetch(
    cache: Any, _: Any, node: Any, __: Any, last: Any = None, earlier: Any = None, *___: Any, **____: Any
) -> None:
    """Among the earlier pages, SGLang leaves out those of the last node that it has."""
    if last and earlier is not None and earlier[-1:] != [last]:
        earlier += cache.tree_core.get_hash_values(node)


def _after_insert(result: Any, cache: Any, params: Any) -> None:
    if not (cache.enable_storage and (params.session_id or _sessions)):
        return
    tree, node = cache.tree_core, result.last_device_node
    new = (len(params.key) - result.prefix_len) // cache.page_size
    while new > 0 and node is not None and (pages := tree.get_hash_values(node)):
        _sessions[pages[-1]] = params.session_id
        new, node = new - len(pages), tree.get_parent_node_id(node)
    while len(_sessions) > _MAX_OWNED_NODES:
        _sessions.popitem(last=False)
