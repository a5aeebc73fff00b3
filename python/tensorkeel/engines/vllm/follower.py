"""In the scheduler's process: hears of all that may change the weights, and tells the connectors.

It serves ours and LMCache's alike. Nothing is guessed. A plain server's weights change only by a call to its
core, after which the ranks read all of them. An engine that runs other code shares only under a label.

vLLM tells a connector of none of these calls, and refuses a reset while we hold a page. So they are wrapped.
"""

import time
from functools import partial
from typing import Any

from vllm.distributed.kv_transfer import get_kv_transfer_group
from vllm.logger import init_logger
from vllm.v1.core.sched.interface import SchedulerInterface
from vllm.v1.engine.core import EngineCore, EngineCoreProc

from tensorkeel.engines import identity
from tensorkeel.engines.vllm import loras, queues, releases, updates, variations
from tensorkeel.engines.vllm.releases import Call

_UPDATES = ("reload_weights", "start_weight_update", "update_weights")
_WITNESS_INTERVAL_S = 2.0

logger = init_logger("vllm.tensorkeel")


class Follower:
    """One engine's."""

    def __init__(self, core: Any, scheduler: Any) -> None:
        self.scheduler = scheduler
        """vLLM's."""
        self._core = core
        self._connectors: list[Any] = []
        self._is_doubted = self._was_updated = False
        self._witness_due_at: float | None = None
        self._replaced_adapters: set[int] = set()
        """Those of whose earlier selves vLLM may still have pages."""
        foreign = next(filter(None, core.model_executor.collective_rpc(_begin)), None)
        self._opening = foreign if isinstance(core, EngineCoreProc) else "it is in its caller's process"
        """How its model may change unannounced."""
        releases.replace(core, "reset_prefix_cache", self._reset)
        releases.replace(core, "collective_rpc", self._call_workers)
        releases.replace(scheduler, "schedule", self._schedule)
        releases.replace(core, "preprocess_add_request", self._take_in)

    @staticmethod
    def join(connector: Any) -> "Follower | None":
        """For a connector that the engine's scheduler is making."""
        core, scheduler = releases.caller(EngineCore), releases.caller(SchedulerInterface)
        if not (core and scheduler):
            return None
        if not isinstance(follower := getattr(core, "tensorkeel_follower", None), Follower):
            follower = core.tensorkeel_follower = Follower(core, scheduler)
        if connector not in follower._connectors:
            follower._connectors.append(connector)
        follower._bar_the_unlabelled()
        return follower

    def on_workers_of(self, connector: Any, method: str, *arguments: object) -> list[Any]:
        """Calls the workers' halves of one of `ours`."""
        index = ours(self.scheduler.connector).index(connector)
        return list(self._core.model_executor.collective_rpc(_in_worker, args=(index, method, *arguments)))

    def note_adapters(self) -> None:
        """Tells LMCache's connector which of them the ranks have replaced."""
        if not self._core.model_executor.is_sleeping:
            self._leave_adapters(set().union(*self._core.model_executor.collective_rpc(loras.take_replaced)))

    def _bar_the_unlabelled(self) -> None:
        for connector in self._connectors:
            if self._opening and not variations.label(connector._vllm_config):
                logger.warning_once(
                    "tensorkeel: %s, so this engine does not use the shared cache. If it computes what "
                    'others with its weights and settings do, give them all the same option "label".',
                    self._opening,
                )
                connector.leave_shared_cache(for_good=True)
                self._was_updated = True

    def _before_update(self) -> None:
        self._was_updated = True
        for connector in self._connectors:
            connector.leave_shared_cache()

    def _call_workers(self, call: Call, method: Any, *arguments: Any, **options: Any) -> Any:
        self._is_doubted = True
        if not isinstance(method, str) or method == "apply_model":
            self._opening = self._opening or "its workers have run their caller's code"
            self._bar_the_unlabelled()
        elif method in _UPDATES:
            self._before_update()
        return call(method, *arguments, **options)

    def _reset(self, reset: Call, reset_running_requests: bool = False, reset_connector: bool = False) -> Any:
        self._is_doubted, scheduler, connectors = True, self.scheduler, ours(self.scheduler.connector)
        # LMCache has stored the old weights' pages that vLLM has kept until now.
        if self._was_updated:
            self._before_update()
        if self._core.vllm_config.lora_config:
            self.note_adapters()
        self._leave_adapters(self._replaced_adapters)
        defers = scheduler.defer_block_free
        # Otherwise it is refused with or without us, and waiting would only hold up those requests.
        if connectors and (reset_running_requests or not scheduler.running):
            # Our pages are freed by the reports of later steps, and an engine may make none.
            for connector in connectors:
                if reset_connector:
                    connector.reset_cache()  # vLLM does not get that far if its own reset raises.
                connector.settle(partial(self.on_workers_of, connector, "settle_worker"))
            queues.undo_loads(scheduler, connectors)
            scheduler.defer_block_free = False
        try:
            succeeded = reset(reset_running_requests, reset_connector)
        finally:
            scheduler.defer_block_free = defers
        if succeeded:
            self._replaced_adapters = set()
            for connector in connectors:
                connector.standing.note_reset()
        return succeeded

    def _take_in(self, prepare: Call, *arguments: Any, **options: Any) -> Any:
        request, *_ = prepared = prepare(*arguments, **options)
        for connector in ours(self.scheduler.connector):
            connector.on_arrival(request)
        return prepared

    def _schedule(self, schedule: Call, *arguments: Any, **options: Any) -> Any:
        is_due = self._witness_due_at is not None and time.monotonic() >= self._witness_due_at
        # Asleep, its parameters may have no memory.
        is_busy = self.scheduler.has_unfinished_requests() and not self._core.model_executor.is_sleeping
        if (self._is_doubted or is_due) and is_busy:
            self._follow()
        queues.requeue(self.scheduler)
        return schedule(*arguments, **options)

    def _follow(self) -> None:
        reads, self._is_doubted = self._is_doubted, False
        news = self._core.model_executor.collective_rpc(updates.news_in, args=(reads,))
        if any(it.has_other_weights for it in news):
            self._before_update()
        awaits = any(it.awaits_witness for it in news)
        self._witness_due_at = time.monotonic() + _WITNESS_INTERVAL_S if awaits else None
        for connector in ours(self.scheduler.connector):
            connector.follow_weights(partial(self.on_workers_of, connector), self._core.reset_encoder_cache)

    def _leave_adapters(self, numbers: set[int]) -> None:
        self._replaced_adapters |= numbers
        for connector in ours(self.scheduler.connector, "leave_adapters"):
            connector.leave_adapters(numbers)


def ours(connector: Any, method: str = "settle_worker") -> list[Any]:
    """vLLM's `MultiConnector` holds several."""
    return [one for one in getattr(connector, "sub_connectors", [connector]) if hasattr(one, method)]


def _in_worker(worker: Any, index: int, method: str, *arguments: object) -> Any:
    return getattr(ours(get_kv_transfer_group())[index], method)(*arguments)


def _begin(worker: Any) -> str | None:
    """The worker has warmed up. Returns the code of others that it has, if any."""
    worker = getattr(worker, "worker", worker)  # Executors call a wrapper.
    worker.tensorkeel_weights = weights = updates.RankWeights(worker)
    for connector in ours(get_kv_transfer_group()):
        connector.follow_rank(weights)
    foreign = identity.foreign([*type(worker).__mro__, *map(type, worker.get_model().modules())])
    return foreign and f"it has the class {foreign}"
