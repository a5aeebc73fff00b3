"""Carries a request's cache salt to the storage backend, which SGLang tells only hashes.

Its threads call the backend for one operation at a time. A read's operation has the request's key.
A write's gets the salt of the tree's node for which it is made. Where that does not tell the tenant, as with
pictures, the write is left out once any request has named one: no erasure would reach it.

Under ``write_back`` SGLang stores a page when it evicts it, which may be long after its tenant was erased.
So a tenant's pages are stored as their request adds them to the tree, and never later.
"""

from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from tensorkeel.engines import tenants

# SGLang replaces the salts of requests with media by ones that begin so.
_DERIVED = "sglang-mm-"
_salt: ContextVar[str | None] = ContextVar("salt", default=_DERIVED)
_is_left_out: ContextVar[bool] = ContextVar("is_left_out", default=False)
_in_use: ContextVar[object] = ContextVar("in_use", default=None)
"""The node that is being backed up for a request of its tenant."""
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
        (
            "mem_cache.buffer_mode.pipeline.BufferModePipeline.finish_backup_ack",
            _around_staged,
            HookType.AROUND,
        ),
        ("mem_cache.unified_radix_cache.UnifiedRadixCache.insert", _after_insert, HookType.AFTER),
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
    is_late = cache.is_write_back and tenants.is_meant(salt) and _in_use.get() != node_id
    return _with(salt, is_late, lambda: back_up(cache, node_id))


def _around_staged(store: Callable[..., Any], pipeline: Any, ack_id: int) -> Any:
    """Buffer mode keeps the node locked until this call, which makes its write."""
    node_id = pipeline.ongoing_write_through[ack_id].intent.snapshot.node_id
    return _around_node(lambda *_: store(pipeline, ack_id), pipeline._cache, node_id)


def _after_insert(result: Any, cache: Any, params: Any) -> None:
    if not (tenants.in_salt(params.key.cache_salt) and cache.enable_storage and cache.is_write_back):
        return
    tree, node, unsaved = cache.tree_core, result.last_device_node, []
    while node is not None and not tree.is_root(node) and not tree.is_backuped(node):
        unsaved.append(node)
        node = tree.get_parent_node_id(node)
    for node in reversed(unsaved if cache.buffer_pipeline is None else []):
        before = _in_use.set(node)
        try:
            if not cache.backup_node_for_write_back(node):
                break
        finally:
            _in_use.reset(before)


def _after_operation(_: None, operation: Any, /, *__: Any, **___: Any) -> None:
    """This runs in the scheduler's own order, so all ranks leave out the same writes."""
    salt = _salt.get()
    is_unattributed = _has_tenants and (salt or "").startswith(_DERIVED)
    operation.tensorkeel_origin = salt, _is_left_out.get() or is_unattributed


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
