"""Carries a request's cache salt to the storage backend, which SGLang tells only hashes.

Its threads call the backend for one operation at a time. A read's operation has the request's key.
A write's gets the salt of the tree's node for which it is made. Where that does not tell the tenant, as with
pictures, the write is left out once any request has named one: no erasure would reach it.
"""

from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from tensorkeel.engines import tenants

# SGLang replaces the salts of requests with media by ones that begin so.
_DERIVED = "sglang-mm-"
_salt: ContextVar[str | None] = ContextVar("salt", default=_DERIVED)
_is_left_out: ContextVar[bool] = ContextVar("is_left_out", default=False)
_has_tenants = False


def register() -> None:
    """Has SGLang tell us whose pages it reads and writes."""
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    plain, hybrid = "managers.cache_controller", "mem_cache.hybrid_cache.hybrid_cache_controller"
    for target, hook, kind in (
        ("managers.req.Req.__init__", _after_request, HookType.AFTER),
        (f"{hybrid}.HybridCacheController._storage_hit_query", _around_read, HookType.AROUND),
        (f"{hybrid}.HybridCacheController._page_transfer", _around_read, HookType.AROUND),
        (
            "mem_cache.unified_radix_cache.UnifiedRadixCache.write_backup_storage",
            _around_node,
            HookType.AROUND,
        ),
        (f"{plain}.StorageOperation.__init__", _after_operation, HookType.AFTER),
        (f"{plain}.HiCacheController._page_backup_or_log", _around_write, HookType.AROUND),
    ):
        HookRegistry.register(f"sglang.srt.{target}", hook, kind)


def own(namespace: str | None) -> str | None:
    """The form of ``namespace`` for the operation under way, or `None` if that is to be left out."""
    salt = _salt.get()
    if namespace is None or _is_left_out.get() or tenants.is_malformed(salt):
        return None
    return tenants.namespace_of(tenants.in_salt(salt), namespace)


def _after_request(_: None, request: Any, /, *__: Any, **___: Any) -> None:
    global _has_tenants
    _has_tenants = _has_tenants or tenants.is_meant(request._user_cache_salt)


def _around_read(read: Callable[..., Any], controller: Any, operation: Any) -> Any:
    salt = getattr(operation.token_ids, "cache_salt", None)
    return _with(salt, False, lambda: read(controller, operation))


def _around_node(back_up: Callable[..., Any], cache: Any, node_id: Any) -> Any:
    _, salt = cache.tree_core.prefetch_anchor_info(node_id)
    return _with(salt, False, lambda: back_up(cache, node_id))


def _after_operation(_: None, operation: Any, /, *__: Any, **___: Any) -> None:
    """This runs in the scheduler's own order, so all ranks leave out the same writes."""
    salt = _salt.get()
    operation.tensorkeel_origin = salt, _has_tenants and (salt or "").startswith(_DERIVED)


def _around_write(write: Callable[..., Any], controller: Any, operation: Any) -> Any:
    salt, is_left_out = operation.tensorkeel_origin
    return _with(salt, is_left_out, lambda: write(controller, operation))


def _with(salt: str | None, is_left_out: bool, call: Callable[[], Any]) -> Any:
    before = _salt.set(salt), _is_left_out.set(is_left_out)
    try:
        return call()
    finally:
        _salt.reset(before[0])
        _is_left_out.reset(before[1])
