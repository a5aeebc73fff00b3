"""Completes LMCache's keys, which name a model by its path and leave out LoRA adapters and embeddings.

Our adapter in LMCache's server sees only those keys, and only the engine knows what it has loaded. So the
model's name gets the identity of its weights. Requests that are computed from anything else get a salt that
no other engine or adapter has.
"""

import hashlib
import os
import platform
import sys
from collections import Counter
from contextlib import suppress
from functools import cache, wraps
from typing import Any

import torch
from vllm.logger import init_logger

from tensorkeel.engines import identity, tenants
from tensorkeel.engines.vllm import embeddings, loras, media, releases

_LMCACHES = "lmcache.integration.vllm.lmcache_mp_connector"
_VLLMS = "vllm.distributed.kv_transfer.kv_connector.v1.lmcache_mp_connector"
# LMCache reports a request within a few steps of its end.
_MAX_ABORTED = 4096

logger = init_logger("vllm.tensorkeel")


def install() -> None:
    """Wraps the finding of a connector's class, since only that imports LMCache."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

    find = KVConnectorFactory.get_connector_class

    def get_connector_class(*arguments: Any, **options: Any) -> Any:
        connector = find(*arguments, **options)
        for module in filter(None, map(sys.modules.get, (_LMCACHES, _VLLMS))):
            _complete(module)
        return connector

    KVConnectorFactory.get_connector_class = staticmethod(get_connector_class)


@cache
def _complete(module: Any) -> None:
    tracker = getattr(module, "LMCacheMPRequestTracker", None)
    if tracker is None:
        return
    begin, reset = tracker.__init__, module.LMCacheMPConnector.reset_cache
    match = module.LMCacheMPConnector.get_num_new_matched_tokens
    connect, allocate = module.LMCacheMPConnector.__init__, module.LMCacheMPConnector.update_state_after_alloc
    # Where vLLM's module names LMCache's class, that is completed twice.
    leave = getattr(module.LMCacheMPConnector, "leave_shared_cache", lambda *_: None)
    pass_on_adapters = getattr(module.LMCacheMPConnector, "leave_adapters", lambda *_: None)
    engine, resets, numbers_media, reports_experts = os.urandom(16).hex(), 0, False, False
    replacements: Counter[int] = Counter()
    follower = None

    def era_of(request: Any) -> list[int]:
        """Changes with the tensors by which the request would be computed."""
        return [resets, replacements[request.lora_request.adapter_id] if request.lora_request else 0]

    @wraps(connect)
    def make_connector(self: Any, vllm_config: Any, *arguments: Any, **options: Any) -> None:
        from tensorkeel.engines.vllm.follower import Follower

        nonlocal follower, numbers_media, reports_experts
        releases.check()
        embeddings.install()
        numbers_media |= _numbers_media(vllm_config)
        reports_experts |= bool(vllm_config.aux_output_config.enabled)
        connect(self, vllm_config, *arguments, **options)
        follower = Follower.join(self) or follower

    @wraps(begin)
    def __init__(self: Any, request: Any) -> None:
        begin(self, request)
        if follower and request.lora_request:
            follower.note_adapters()
        self.tensorkeel_era = era_of(request)
        inputs = _embeddings(request)
        if request.mm_features and numbers_media:
            inputs.append(os.urandom(16).hex())
        elif request.mm_features and not hasattr(self, "mm_adjusted_prompt_ids"):
            # vLLM's own copy of the connector hashes only their placeholders.
            inputs += [[one.identifier, one.mm_position.offset] for one in request.mm_features]
        if (lora := request.lora_request) or resets or inputs:
            adapter = lora and [lora.adapter_id, lora.name, lora.path, loras.stamp_of(lora.path)]
            salt = identity.digest([engine, self.tensorkeel_era, adapter, inputs, request.cache_salt])
            tenant = "" if tenants.is_malformed(request.cache_salt) else tenants.in_salt(request.cache_salt)
            self.cache_salt = salt if tenant is None else f"tenant:{tenant}:{salt}"

    def leave_shared_cache(self: Any) -> None:
        nonlocal resets
        resets += 1
        logger.warning_once(
            "tensorkeel: the weights may have changed, so until it restarts this engine shares nothing with "
            "others through LMCache"
        )
        for begun in self.request_trackers.values():
            begun.max_offload_tokens = 0  # It keeps the old salt, and will run on the new weights.

    def leave_and_pass_on(self: Any, for_good: bool = False) -> None:
        leave_shared_cache(self)
        leave(self)

    def leave_adapters(self: Any, numbers: set[int]) -> None:
        replacements.update(numbers)
        pass_on_adapters(self, numbers)

    @wraps(reset)
    def reset_cache(self: Any) -> Any:
        leave_shared_cache(self)  # vLLM asks for it when its weights may change.
        return reset(self)

    @wraps(match)
    def get_num_new_matched_tokens(self: Any, request: Any, *arguments: Any, **options: Any) -> Any:
        begun = self.request_trackers.get(request.request_id)
        is_retried = begun and begun.allocated_block_ids and not request.num_computed_tokens
        had_hit = getattr(begun, "num_lmcache_hit_tokens", 0)  # vLLM's own copy of the connector has none.
        if is_retried and request.status.name != "PREEMPTED" and not had_hit:
            # Another connector's load has failed. LMCache would promise one, and never begin it.
            return 0, False
        found = match(self, request, *arguments, **options)
        begun = self.request_trackers.get(request.request_id)
        if found[0] and begun and begun.tensorkeel_era != era_of(request):
            return 0, False  # These are the old weights' objects. LMCache unlocks what is not loaded.
        if found[0] and reports_experts:
            return 0, False  # vLLM has no routing for tokens that it has not computed, and would end.
        return found

    @wraps(allocate)
    def update_state_after_alloc(self: Any, request: Any, *arguments: Any, **options: Any) -> Any:
        begun = self.request_trackers.get(request.request_id)
        if begun and begun.allocated_block_ids and not request.num_computed_tokens:
            # Another connector's load has come to nothing, and these pages have been taken from the request.
            begun.allocated_block_ids.clear()
            # Its counts of computed tokens are as old.
            begun.max_offload_tokens, begun.cache_salt = 0, os.urandom(16).hex()
        is_first = begun and begun.state.name == "PREFETCHING"
        outcome = allocate(self, request, *arguments, **options)
        if is_first and begun.state.name == "READY":
            # It loads nothing, but would count its hit as computed, and so store pages before they are.
            begun.num_lmcache_hit_tokens = begun.num_lmcache_hit_blocks = 0
        return outcome

    module.LMCacheMPConnector.update_state_after_alloc = update_state_after_alloc
    module.LMCacheMPConnector.leave_shared_cache = leave_and_pass_on
    module.LMCacheMPConnector.leave_adapters = leave_adapters
    tracker.__init__, module.LMCacheMPConnector.reset_cache = __init__, reset_cache
    module.LMCacheMPConnector.__init__ = make_connector
    module.LMCacheMPConnector.get_num_new_matched_tokens = get_num_new_matched_tokens
    _report_once(module.LMCacheMPConnector)
    if module.__name__ == _VLLMS:
        _heed_limit(module.LMCacheMPRequestMetadata)
    if name := getattr(module, "get_dcp_decorated_model_name", None):
        module.get_dcp_decorated_model_name = lambda *configs: name(*configs) + _mark(*configs)


def _heed_limit(metadata: Any) -> None:
    """vLLM's own copy of the connector knows no `max_offload_tokens`, by which we end a request's stores."""
    store = metadata.GetStoreMetadata

    def unless_ended(tracker: Any, *arguments: Any, **options: Any) -> Any:
        has_ended = getattr(tracker, "max_offload_tokens", None) == 0
        return None if has_ended else store(tracker, *arguments, **options)

    metadata.GetStoreMetadata = staticmethod(unless_ended)


def _report_once(connector: Any) -> None:
    """LMCache reports a request that ends during its load twice, and vLLM then fails an assertion."""
    allocate, finish = connector.update_state_after_alloc, connector.request_finished
    hear, begin = connector.update_connector_output, connector.on_new_request
    loading: set[str] = set()
    aborted: dict[str, None] = {}

    def on_new_request(self: Any, request: Any) -> Any:
        aborted.pop(request.request_id, None)
        return begin(self, request)

    def update_state_after_alloc(self: Any, request: Any, blocks: Any, num_external_tokens: int) -> Any:
        if num_external_tokens:
            loading.add(request.request_id)
        return allocate(self, request, blocks, num_external_tokens)

    def request_finished(self: Any, request: Any, *arguments: Any, **options: Any) -> Any:
        if request.request_id in loading:
            aborted[request.request_id] = None
            if len(aborted) > _MAX_ABORTED:
                del aborted[next(iter(aborted))]
        return finish(self, request, *arguments, **options)

    def update_connector_output(self: Any, connector_output: Any) -> Any:
        loading.difference_update(connector_output.finished_recving or ())
        if sent := connector_output.finished_sending:
            connector_output.finished_sending = sent - aborted.keys()
        return hear(self, connector_output)

    for wrapper in (on_new_request, update_state_after_alloc, request_finished, update_connector_output):
        setattr(connector, wrapper.__name__, wrapper)


def _numbers_media(config: Any) -> bool:
    """With both its caches off, vLLM names pictures by a counter that begins anew in each engine."""
    if not (settings := config.model_config.multimodal_config):
        return False
    if not media.are_named_by_contents(config):
        return True
    return not settings.mm_processor_cache_gb and not config.cache_config.enable_prefix_caching


def _embeddings(request: Any) -> list[object]:
    """What the request has in place of tokens, for which LMCache sees zeros."""
    if (tensor := request.prompt_embeds) is None:
        return []
    data = tensor.detach().cpu().contiguous().view(torch.uint8).numpy()
    return [hashlib.sha256(data).hexdigest(), tensor.dtype, request.prompt_is_token_ids]


def _arrangement(config: Any, cache_config: Any, variations: dict[str, object]) -> list[object]:
    """Some kernels arrange a page by its size, the CPU's also by the instruction set. LMCache only copies."""
    groups = cache_config.kv_cache_groups if cache_config else ()
    sizes = sorted({releases.specs_of(group)[0].block_size for group in groups})
    if config.device_config.device_type == "cpu":
        return [sizes, platform.machine(), torch.cpu._is_amx_tile_supported()]
    return [sizes] if "kernels" in variations else []


def _has_several_servers(config: Any) -> bool:
    transfer = getattr(config, "kv_transfer_config", None)
    urls = (transfer and transfer.get_from_extra_config("lmcache.mp.server_urls", None)) or []
    return sum(bool(url.strip()) for url in (urls.split(",") if isinstance(urls, str) else urls)) > 1


def _mark(config: Any, cache_config: Any = None) -> str:
    from tensorkeel.engines.vllm import layout, stamps
    from tensorkeel.engines.vllm.variations import label

    variations = stamps.settings(config)
    settings: list[object] = [variations, _arrangement(config, cache_config, variations)]
    settings += filter(None, [label(config)])
    weights = None
    with suppress(OSError, ValueError):
        settings += [layout.processor(config), layout.encoder_scales(config.model_config.multimodal_config)]
        weights = layout.weights(config)
    name = identity.digest([weights, settings])
    if _has_several_servers(config):
        # Each numbers its ranks from 0, so different ranks' objects would have the same keys. Without our
        # mark, no release of the adapter takes them. The servers' own memory still goes by this name.
        return f"##{name}{identity.LMCACHE_SPLIT}"
    # The server's option may name the weights instead, and that says nothing of this engine's settings.
    return identity.LMCACHE_MARK + name if weights else f"##{name}{identity.LMCACHE_MARK}"
