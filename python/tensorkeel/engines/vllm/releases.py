"""All that differs among vLLM's releases, and the check that this one has what we rely on.

A release is known by what it has, and not by its number. So a later one runs if nothing of that is gone.
"""

import inspect
import pkgutil
import traceback
from collections.abc import Callable
from functools import cache, wraps
from importlib import import_module
from types import SimpleNamespace
from typing import Any, NoReturn, TypeVar

import vllm

T = TypeVar("T")
Call = Callable[..., Any]

WORKING = "0.32 to 0.36"
# What is first used once requests come, so that its loss would not show at the start. `a|b` is either.
_USED_LATER = {
    "v1.request:Request": """block_hashes cache_salt kv_transfer_params lora_request mm_features
        num_computed_tokens num_preemptions num_prompt_tokens num_tokens prompt_embeds prompt_is_token_ids
        resumable session_id shared_prefix_boundary trace_headers
        skip_reading_prefix_cache|prefix_cache_hit_limit""",
    "v1.core.sched.scheduler:Scheduler": """_handle_blocked_waiting_request _handle_failed_recving
        _holds_kv_blocks _inflight_prefills defer_block_free deferred_frees failed_recving_kv_req_ids
        finished_recving_kv_req_ids kv_holding_waiting requests running waiting""",
    "v1.core.kv_cache_manager:KVCacheManager": "free get_blocks kv_cache_config kv_cache_event_metadata",
    "v1.core.block_pool:BlockPool": "free_blocks touch",
    "v1.core.kv_cache_utils:KVCacheBlock": "block_hash_num_tokens block_id",
    "v1.engine.core:EngineCore": "model_executor reset_encoder_cache",
    "v1.executor.abstract:Executor": "collective_rpc is_sleeping",
    "distributed.kv_transfer.kv_connector.v1.base:KVConnectorBase_V1": """bind_kv_cache_manager
        build_connector_worker_meta get_transfer_results has_pending_push_work on_new_request reset_cache
        update_connector_output""",
}


@cache
def check() -> None:
    """Refuses a release in which the connector cannot work."""
    try:
        import_module("tensorkeel.engines.vllm.connector")
        kinds = {pkgutil.resolve_name(f"vllm.{path}"): names for path, names in _USED_LATER.items()}
    except (ImportError, AttributeError) as error:
        refuse(error)
    for kind, names in kinds.items():
        for name in names.split():
            if not any(_has(kind, it) for it in name.split("|")):
                refuse(f"{kind.__name__} has no {name}")


def refuse(reason: object) -> NoReturn:
    """Ends the start."""
    raise ValueError(f"tensorkeel does not work with vLLM {vllm.__version__}: {reason}. Use vLLM {WORKING}.")


def replace(owner: Any, name: str, wrapper: Call) -> None:
    """Has ``wrapper`` take the calls of one of vLLM's functions. It is given that before the arguments."""
    if not (call := getattr(owner, name, None)):
        refuse(f"{getattr(owner, '__name__', type(owner).__name__)} has no {name}")
    setattr(owner, name, wraps(call)(lambda *arguments, **options: wrapper(call, *arguments, **options)))


def caller(kind: type[T]) -> T | None:
    """The object of this kind within whose method we are. vLLM gives a connector no other way to it."""
    owners = (frame.f_locals.get("self") for frame, _ in traceback.walk_stack(inspect.currentframe()))
    return next((it for it in owners if isinstance(it, kind)), None)


def specs_of(group: Any) -> list[Any]:
    """Those of the layers in one of the cache's groups."""
    holder = getattr(group, "kv_cache_spec", group)
    return list(holder.kv_cache_specs.values()) if hasattr(holder, "kv_cache_specs") else [holder]


def manager_of(group: Any, index: int, block_tokens: int, config: Any) -> Any:
    """One like that which allots the group's pages, to be asked about them. `None` if a hit leaves it out."""
    from vllm.v1.core import single_type_kv_cache_manager as managers

    if hasattr(group, "manager_config"):
        kind, described = group.manager_cls, group
    else:
        described = specs_of(group)[0]
        kind = managers.KVCacheSpecRegistry.get_manager_class(described, group.role)
    if not described.prefix_cacheable:
        return None
    return kind(
        described,
        block_pool=SimpleNamespace(null_block=None),
        enable_caching=True,
        kv_cache_group_id=index,
        scheduler_block_size=block_tokens,
        dcp_world_size=config.parallel_config.decode_context_parallel_size,
    )


def unread_tokens(manager: Any, tokens: int) -> int:
    """How many of so many first ones the next token does not depend on. A draft has more kept for it."""
    settings = manager.manager_config.params if hasattr(manager, "manager_config") else manager
    return max(0, int(manager.get_num_skipped_tokens(tokens + getattr(settings, "extra_retained_tokens", 0))))


def is_plain_attention(group: Any) -> bool:
    """Whether its pages have just the keys and values of each head, for every token."""
    if hasattr(group, "manager_config") and group.manager_cls.__name__ != "FullAttentionManager":
        return False
    plain = "AttentionSpec" if hasattr(group, "manager_config") else "FullAttentionSpec"
    return all(type(spec).__name__ == plain for spec in specs_of(group))


def tokens_after_a_hit(config: Any, block_tokens: int, is_hybrid: bool) -> int:
    """How many of a prompt's last tokens vLLM never takes from its cache. A draft reads ahead."""
    if hasattr(config, "num_hash_lookahead_tokens"):
        return max(1, int(config.num_hash_lookahead_tokens))
    speculation = config.speculative_config
    return block_tokens if is_hybrid and speculation and speculation.use_eagle_block_drop() else 1


def reads_the_cache(request: Any) -> bool:
    """One that wants the logits of its prompt does not."""
    if hasattr(request, "prefix_cache_hit_limit"):
        return request.prefix_cache_hit_limit is None
    return not request.skip_reading_prefix_cache


def has_room_reserved(scheduler: Any, request: Any) -> bool:
    """Whether vLLM keeps pages free for the rest of its prompt."""
    return request in scheduler._inflight_prefills or request in getattr(
        scheduler, "_parked_reservations", ()
    )


def give_up_room(scheduler: Any, request: Any) -> None:
    """For a request that has lost its pages."""
    scheduler._inflight_prefills.discard(request)
    if hasattr(scheduler, "_unreserve_parked"):
        scheduler._unreserve_parked(request)


def reloads_by_layer(model: Any) -> bool:
    """Otherwise vLLM loads straight into the tensors, and itself refuses a version that leaves a gap."""
    try:
        from vllm.model_executor.model_loader.reload.direct import reloads_directly
    except ImportError:
        return True
    return not reloads_directly(model)


def _has(kind: type, name: str) -> bool:
    """Also if only its instances do."""
    makers = (inspect.unwrap(vars(base).get("__init__", _has)) for base in kind.__mro__[:-1])
    return hasattr(kind, name) or any(name in it.__code__.co_names for it in makers)
