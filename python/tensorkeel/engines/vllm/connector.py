"""vLLM's connector interface, passed on to the scheduler's half or to a worker's."""

from collections.abc import Iterable
from typing import Any

import torch
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1, KVConnectorRole
from vllm.logger import init_logger
from vllm.v1.core.kv_cache_utils import resolve_kv_cache_block_sizes
from vllm.v1.metrics.cache_hit_source import CacheHitSource

from tensorkeel.engines.layer import Layer
from tensorkeel.engines.pages import Pages
from tensorkeel.engines.vllm import layout
from tensorkeel.engines.vllm.events import Announcer
from tensorkeel.engines.vllm.messages import Orders, Reports
from tensorkeel.engines.vllm.scheduler import Scheduler
from tensorkeel.engines.vllm.worker import Worker

# Only loggers under vLLM's name show in its log.
logger = init_logger("vllm.tensorkeel")


class TensorkeelConnector(KVConnectorBase_V1):
    """Shares the KV cache through the layer. Its options are ``socket``, ``timeout`` and ``weights``."""

    _cache_hit_source = CacheHitSource.HOST
    _scheduler: Scheduler

    def __init__(self, vllm_config: Any, role: KVConnectorRole, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        layout.check_supported(kv_cache_config)
        # vLLM's default would fail a request over a cache. Its scheduler reads this after making us.
        self._kv_transfer_config.kv_load_failure_policy = "recompute"
        self._announcer: Announcer | None = None
        self._worker: Worker | None = None
        self._failed_pages: set[int] = set()

    @property
    def requires_kv_delivery(self) -> bool:
        return False

    # In the scheduler.

    def bind_kv_cache_manager(self, kv_cache_manager: Any) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        config = self._vllm_config
        block_tokens, _ = resolve_kv_cache_block_sizes(self._kv_cache_config, config)
        if config.kv_events_config and config.kv_events_config.enable_kv_cache_events:
            self._announcer = Announcer(block_tokens)
        workers = config.parallel_config.world_size
        self._scheduler = Scheduler(kv_cache_manager, block_tokens, workers, self._announcer)
        # vLLM turns it off by itself for models and kernels whose cached blocks would give other tokens.
        if not config.cache_config.enable_prefix_caching:
            logger.warning("tensorkeel: prefix caching is off, so this engine does not use the shared cache")
            self._scheduler.retire()

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> tuple[int | None, bool]:
        tokens = self._scheduler.loadable_tokens(request, num_computed_tokens)
        return tokens, bool(tokens)

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        self._scheduler.allocated(request, blocks.get_block_ids()[0], num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> Orders:
        return self._scheduler.orders(scheduler_output.num_scheduled_tokens)

    def update_connector_output(self, connector_output: Any) -> None:
        if reports := connector_output.kv_connector_worker_meta:
            self._scheduler.hear(reports)

    def request_finished(self, request: Any, block_ids: list[int]) -> tuple[bool, None]:
        self._scheduler.finished(request)
        return False, None

    def has_pending_block_frees(self) -> bool:
        return self._scheduler.holds_pages

    def has_pending_push_work(self) -> bool:
        return self._scheduler.holds_pages

    def take_events(self) -> Iterable[Any]:
        return self._announcer.take() if self._announcer else ()

    def reset_cache(self) -> bool:
        """vLLM asks for this when its weights may change, and we could not tell what they then are."""
        logger.warning("tensorkeel: the cache was reset, so this engine no longer uses the shared one")
        self._scheduler.retire()
        return True

    # In a worker.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        config = self._vllm_config
        rank = config.parallel_config.rank % config.parallel_config.world_size
        views = layout.page_views(self._kv_cache_config, kv_caches)
        namespace = layout.namespace(config, self._kv_cache_config, views, rank)
        logger.info("tensorkeel: sharing the KV cache in the namespace %s", namespace)
        layer = Layer.from_options(self._kv_transfer_config.kv_connector_extra_config)
        self._worker = Worker(layer, namespace, Pages([views]), rank)

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        assert self._worker
        self._worker.start(self._get_connector_metadata())

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request runs only after all of its load."""

    def save_kv_layer(self, layer_name: str, kv_layer: Any, attn_metadata: Any, **kwargs: Any) -> None:
        """Blocks are saved whole, after the step."""

    def wait_for_save(self) -> None:
        assert self._worker
        self._worker.finish(self._get_connector_metadata())

    def get_finished(self, finished_req_ids: set[str]) -> tuple[None, set[str]]:
        assert self._worker
        ended = self._worker.ended_loads()
        self._failed_pages.update(page for load, succeeded in ended if not succeeded for page in load.pages)
        return None, {load.request_id for load, _ in ended}

    def get_block_ids_with_load_errors(self) -> set[int]:
        failed, self._failed_pages = self._failed_pages, set()
        return failed

    def build_connector_worker_meta(self) -> Reports | None:
        assert self._worker
        return self._worker.reports()

    def shutdown(self) -> None:
        if self._worker:
            self._worker.close()
