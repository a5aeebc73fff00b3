"""vLLM's connector interface, passed on to the scheduler's half or to a worker's."""

from collections.abc import Callable
from functools import partial
from typing import Any
from weakref import WeakSet

import torch
from vllm.distributed import get_tp_group
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorRole,
    KVConnectorTransferResults,
    SupportsHMA,
)
from vllm.logger import init_logger
from vllm.v1.metrics.cache_hit_source import CacheHitSource

from tensorkeel.engines import ranks
from tensorkeel.engines.layer import DEFAULT_TIMEOUT_S, Layer
from tensorkeel.engines.pages import Pages, block_bytes
from tensorkeel.engines.provenance import FIRST
from tensorkeel.engines.vllm import embeddings, layout, media, metrics, releases, siblings
from tensorkeel.engines.vllm.events import Announcer
from tensorkeel.engines.vllm.follower import Follower
from tensorkeel.engines.vllm.groups import Groups, check_block_bytes
from tensorkeel.engines.vllm.lines import Lines
from tensorkeel.engines.vllm.messages import Greeting, Orders, Reports, Save
from tensorkeel.engines.vllm.scheduler import NAMESPACE_PARAM, Scheduler
from tensorkeel.engines.vllm.updates import Held, RankWeights, Standing, name_of
from tensorkeel.engines.vllm.worker import Peers, Worker

# Only loggers under vLLM's name show in its log.
logger = init_logger("vllm.tensorkeel")

# Another connector reports a request within a few steps of its end, if at all.
_MAX_ABORTED = 4096


class TensorkeelConnector(KVConnectorBase_V1, SupportsHMA):
    """Shares the KV cache through the layer. Its options are ``socket``, ``timeout`` and the like."""

    _cache_hit_source = CacheHitSource.HOST
    _scheduler: Scheduler

    def __init__(self, vllm_config: Any, role: KVConnectorRole, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        releases.check()
        parallel = vllm_config.parallel_config
        if (
            not self._obstacle()
            and parallel.distributed_executor_backend == "external_launcher"
            and parallel.world_size > 1
        ):
            raise ValueError(
                "tensorkeel cannot share the cache under the external launcher: each rank has a scheduler of "
                "its own, and they would not find the same blocks. Start vLLM without this connector."
            )
        self._groups = None if self._obstacle() else Groups.of(vllm_config, kv_cache_config)
        # vLLM's default would fail a request over a cache. Its scheduler reads this after making us.
        self._kv_transfer_config.kv_load_failure_policy = "recompute"
        self.loaded: WeakSet[Any] = WeakSet()
        """The requests whose latest pages were allocated for a load of ours."""
        self._loading: set[str] = set()
        self._aborted: dict[str, None] = {}
        """The latest requests that ended during a load of ours. Only that load's end may free their pages."""
        self.standing = Standing()
        self._shared: str | None = None
        """The weights whose namespace is in use."""
        self._is_barred = False
        self._reported: bool | None = None
        self._begun: WeakSet[Any] = WeakSet()
        """The requests that have had pages."""
        self._has_old_embeddings = False
        self._rank_weights: RankWeights | None = None
        self._announcer: Announcer | None = None
        self._worker: Worker | None = None
        self._greeting: Greeting | None = None
        self._follower: Follower | None = None
        events = vllm_config.kv_events_config
        is_published = role == KVConnectorRole.SCHEDULER and events and events.enable_kv_cache_events
        # An event names one group's pages, and only whole blocks have keys.
        if is_published and self._groups and self._groups.widths[self._groups.full] == 1:
            self._announcer = Announcer(events, self._groups)

    @property
    def requires_kv_delivery(self) -> bool:
        return False

    @property
    def supports_transfer_polling(self) -> bool:
        return True

    def _obstacle(self) -> str | None:
        """Why this engine may not share blocks, if that is so."""
        # vLLM turns this off by itself for models and kernels whose cached blocks would give other tokens.
        if not self._vllm_config.cache_config.enable_prefix_caching:
            return "prefix caching is off"
        # vLLM keeps each block's routing beside its own cache, and ends if it meets a block without one.
        if self._vllm_config.aux_output_config.enabled:
            return "only computing a token tells its routed experts"
        return None

    # In the scheduler.

    def bind_kv_cache_manager(self, kv_cache_manager: Any) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        config = self._vllm_config
        groups = self._groups or Groups(config.cache_config.block_size)
        workers, role = config.parallel_config.world_size, self._kv_transfer_config.kv_role
        timeout = float(self._kv_transfer_config.kv_connector_extra_config.get("timeout", DEFAULT_TIMEOUT_S))
        self._scheduler = Scheduler(kv_cache_manager, groups, workers, role, timeout)
        self._shared = FIRST
        self._scheduler.may_share_media = partial(media.are_named_by_contents, config)
        siblings.bind(kv_cache_manager, self._scheduler.readers_of_foreign_pages)
        embeddings.install()
        if not self._groups:
            logger.warning("tensorkeel: %s, so this engine does not use the shared cache", self._obstacle())
            self.leave_shared_cache(for_good=True)
        self._follower = Follower.join(self)
        if self._follower and self._groups:
            # vLLM's own handshake reaches only one of `MultiConnector`'s children in 0.32.
            greetings = self._follower.on_workers_of(self, "greeting")
            self._greet(greetings)
            self._scheduler.lines = Lines.to([it.line for it in greetings])
            self._scheduler.block_bytes = max(it.block_bytes for it in greetings)

    def _greet(self, greetings: list[Greeting]) -> None:
        """The first rank runs beside the scheduler, and stands for all in what routers are told."""
        self._scheduler.namespaces = sorted({str(it.namespace) for it in greetings})
        if Greeting(None) in greetings:
            # One rank's weights decide the blocks of all.
            self.leave_shared_cache(for_good=True)
        elif self._announcer and self._groups and not self._is_barred:
            layer = Layer.from_options(self._kv_transfer_config.kv_connector_extra_config, lightly=True)
            kind, _ = self._kv_cache_manager.kv_cache_event_metadata[self._groups.full]
            self._announcer.start(layer, str(greetings[0].namespace), kind)

    def on_arrival(self, request: Any) -> None:
        """From the thread that reads requests, while a step may be under way."""
        self._scheduler.arrived(request)

    def on_new_request(self, request: Any) -> None:
        self._aborted.pop(request.request_id, None)
        self._scheduler.queued(request)
        if self._scheduler.is_from_another_namespace(request):
            logger.warning_once(
                "tensorkeel: a prefiller has another namespace than this engine, so its prompts are computed "
                "again. Give both the same model and settings, and compare the namespaces that they log. "
                "--prefix-caching-hash-algo and PYTHONHASHSEED must be the same too."
            )

    def may_load_async(self, request: Any) -> bool:
        return self._scheduler.may_share(request)

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> tuple[int | None, bool]:
        tokens = self._scheduler.loadable_tokens(request, num_computed_tokens)
        return tokens, bool(tokens)

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        self.standing.has_pages = True
        self._begun.add(request)
        self._scheduler.allocated(request, blocks.get_block_ids(), num_external_tokens)
        (self.loaded.add if num_external_tokens else self.loaded.discard)(request)
        if num_external_tokens:
            self._loading.add(request.request_id)
        if self._announcer:
            self._announcer.request_began(request)

    def build_connector_meta(self, scheduler_output: Any) -> Orders:
        return self._scheduler.orders(scheduler_output.num_scheduled_tokens)

    def update_connector_output(self, connector_output: Any) -> None:
        if reports := connector_output.kv_connector_worker_meta:
            self._scheduler.hear(reports)
        ended, failed = connector_output.finished_recving or set(), connector_output.failed_recving
        if (unchecked := self._scheduler.end_loads(ended)) and self._follower:
            self._follower.scheduler._handle_failed_recving(unchecked)
        if failed := (failed | unchecked) & self._loading:
            self._scheduler.count("tensorkeel_failed_loads", len(failed))
        self._loading -= ended
        if sent := connector_output.finished_sending:
            # LMCache reports each request that has ended. vLLM would give away pages that we still write to.
            connector_output.finished_sending = sent - self._aborted.keys()

    def request_finished(self, request: Any, block_ids: Any) -> tuple[bool, dict[str, Any] | None]:
        """After a prefill for another engine, the answer tells that one whether to wait for the blocks."""
        coming = self._scheduler.finished(request)
        if request.request_id in self._loading:
            self._aborted[request.request_id] = None
            if len(self._aborted) > _MAX_ABORTED:
                del self._aborted[next(iter(self._aborted))]
        if self._announcer:
            self._announcer.request_ended(request)
        if self._scheduler.is_for_a_decoder(request):
            told = {"do_remote_prefill": coming, "do_remote_decode": False}
            return False, {**told, NAMESPACE_PARAM: self._scheduler.namespace_digest}
        return False, None

    request_finished_all_groups = request_finished

    def has_pending_block_frees(self) -> bool:
        return self._scheduler.holds_pages

    def has_pending_push_work(self) -> bool:
        return self._scheduler.holds_pages

    def reset_cache(self) -> bool:
        """vLLM asks for this when its weights may change."""
        self.leave_shared_cache()
        return True

    def leave_shared_cache(self, for_good: bool = False) -> None:
        """The weights may change, so nothing is shared until `follow_weights` has found out what they are."""
        self._is_barred |= for_good
        self._retire()

    def follow_weights(self, on_workers: Callable[..., list[Any]], reset_encoder: Callable[[], None]) -> None:
        """Between two steps, moves to the namespace of the weights that all ranks have, or else to none."""
        standing = self.standing
        if self._is_barred or standing.is_mixed:
            return
        held = on_workers("name_weights")
        contents = "".join(it.contents for it in held)
        if standing.hear([it.version and it.version + contents for it in held]):
            self._retire()
            self._scheduler.exclude(self._begun)
            self._has_old_embeddings = True
            if not standing.shared:
                why = "vLLM's cache has not been reset" if standing.weights else "they are unknown"
                logger.warning("tensorkeel: the weights have changed, and nothing is shared while %s", why)
        if self._has_old_embeddings and not standing.has_pages:
            self._has_old_embeddings = False
            reset_encoder()  # A reset of the pages leaves the embeddings of pictures.
        if standing.shared and self._shared != (name := name_of(held)):
            self._retire()
            self._shared = name
            greetings = on_workers("move_worker", name)
            self._scheduler.rejoin()
            self._greet(greetings)

    def get_kv_connector_stats(self) -> metrics.Stats | None:
        # `MultiConnector` would look for our class by its name, and end if that is unknown.
        is_known = type(self).__name__ in KVConnectorFactory._registry
        if self.role != KVConnectorRole.SCHEDULER or not is_known:
            return None
        news = self._scheduler.take_counts()
        if self._reported != (is_sharing := bool(self._shared) and self._scheduler.has_node):
            self._reported = is_sharing
            news = dict.fromkeys(metrics.COUNTERS, 0.0) | news | {metrics.SHARING: float(self._reported)}
        return metrics.Stats(news) if news else None

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, Any] | None = None) -> metrics.Stats:
        return metrics.Stats(dict(data or {}))

    @classmethod
    def build_prom_metrics(cls, *arguments: Any) -> metrics.Metrics:
        return metrics.Metrics(*arguments)

    def settle(self, on_workers: Callable[[list[Save]], list[Reports | None]]) -> None:
        """Lets go of every page. ``on_workers`` must call each one's `settle_worker`."""
        self._scheduler.settle(on_workers)

    def _retire(self) -> None:
        self._shared = None
        self._scheduler.retire()
        if self._announcer:
            self._announcer.retire()

    # In a worker.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        if not self._groups:
            return
        config, transfer = self._vllm_config, self._kv_transfer_config
        rank = config.parallel_config.rank % config.parallel_config.world_size
        views = layout.page_views(self._kv_cache_config, kv_caches)
        processor = layout.processor(config)
        weights = layout.weights(config)
        self._namespace_for = layout.namespaces(config, self._kv_cache_config, views, rank, processor)
        self._first_weights = weights or "unknown"
        self._part_bytes = max(block_bytes(self._groups.stored(views)[0]))
        check_block_bytes(self._part_bytes)
        part, members = self._meet_ranks(self._first_weights)
        namespace = part.namespace
        if part.ranks == len(members) and layout.can_be_by_head(config, self._kv_cache_config, kv_caches):
            views = layout.page_views(self._kv_cache_config, kv_caches, by_head=True)
            # It is the same on all ranks, so a later meeting leaves it as it is.
            self._namespace_for = layout.namespaces(config, self._kv_cache_config, views, None, processor)
            namespace = self._namespace_for(self._first_weights)
        check_on_gpu = transfer.kv_connector_extra_config.get("check_on_gpu") is True
        pages = Pages(*self._groups.stored(views), check_on_device=check_on_gpu)
        own = members[rank % len(members)]
        alike = [it.name for it in members if (it.host, it.namespace) == (own.host, own.namespace)]
        layer = Layer.from_options(
            transfer.kv_connector_extra_config,
            rank=part.rank,
            ranks=part.ranks,
            engine=members[0].name if part.ranks > 1 or len(alike) > 1 else "",
            replica=own.name != alike[0],
        )
        if weights:
            logger.info("tensorkeel: sharing the KV cache in the namespace %s", namespace)
        else:
            logger.warning(
                "tensorkeel: the model's files changed during the start, so this engine does not use the "
                "shared cache until it restarts"
            )
            layer.close()
        replicas = f"{namespace} {part.rank}" if self._kv_cache_config.kv_tp_replicas > 1 else None
        peers = Peers(alike[0], (alike.index(own.name), len(alike)), replicas)
        # The first worker with these heads may be on another host.
        has_first = rank % self._kv_cache_config.kv_tp_replicas <= alike.index(own.name)
        writes = transfer.is_kv_producer and has_first
        self._worker = Worker(
            layer,
            namespace,
            self._groups,
            pages,
            writes,
            lambda: layout.processor(config) == processor,
            peers,
        )
        record_bytes = pages.block_bytes[self._groups.full] * part.ranks
        self._greeting = Greeting(namespace if weights else None, self._worker.line.address, record_bytes)

    def follow_rank(self, weights: RankWeights) -> None:
        """The worker has warmed up."""
        if self._greeting and self._greeting.namespace:
            self._rank_weights = weights
            weights.name_switches(self._kv_transfer_config.kv_connector_extra_config)

    def name_weights(self) -> Held:
        """What this rank had when its tensors were last read."""
        held = self._rank_weights.held if self._rank_weights else Held(None)
        if held.version == FIRST:
            return held
        return held._replace(version=layout.with_draft(self._vllm_config, held.version))

    def move_worker(self, weights: str) -> Greeting:
        """All ranks move to the namespace of what `name_weights` gave on each."""
        assert self._worker
        part, _ = self._meet_ranks(self._first_weights if weights == FIRST else weights)
        if self._greeting != Greeting(part.namespace):
            logger.info("tensorkeel: sharing the KV cache in the namespace %s", part.namespace)
            self._worker.move_to(part.namespace)
        self._greeting = Greeting(part.namespace)
        return self._greeting

    def _meet_ranks(self, weights: str) -> tuple[ranks.Part, list[ranks.Member]]:
        own = ranks.member(self._namespace_for(weights))
        members = [own] * self._vllm_config.parallel_config.tensor_parallel_size
        if len(members) > 1:
            torch.distributed.all_gather_object(members, own, group=get_tp_group().cpu_group)
        return ranks.part_of(own, members, self._part_bytes), members

    def greeting(self) -> Greeting | None:
        return self._greeting

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        if self._worker:
            self._worker.start(self._get_connector_metadata())

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request runs only after all of its load."""

    def save_kv_layer(self, layer_name: str, kv_layer: Any, attn_metadata: Any, **kwargs: Any) -> None:
        """Blocks are saved whole, after the step."""

    def wait_for_save(self) -> None:
        if self._worker:
            self._worker.finish(self._get_connector_metadata())

    def settle_worker(self, saves: list[Save]) -> Reports | None:
        return self._worker.settle(saves) if self._worker else None

    def get_transfer_results(self, finished_req_ids: set[str]) -> Any:
        ended = self._worker.ended_loads() if self._worker else []
        return KVConnectorTransferResults(
            finished_recving={load.request_id for load, _ in ended},
            failed_recving={load.request_id for load, succeeded in ended if not succeeded},
        )

    def build_connector_worker_meta(self) -> Reports | None:
        return self._worker.reports() if self._worker else None

    def shutdown(self) -> None:
        if self._worker:
            self._worker.close()
        if self._rank_weights:
            self._rank_weights.close()
