"""In the scheduler's process: has the ranks look at their weights between steps, and tells the connectors.

It serves our connector and LMCache's alike.
"""

import time
from functools import partial
from typing import Any

from vllm.distributed.kv_transfer import get_kv_transfer_group

from tensorkeel.engines.vllm import updates
from tensorkeel.engines.vllm.updates import Look

# A busy server spends this share of its time on looks, and saves up for so long for those of new requests.
_SHARE_OF_TIME, _BURST_S = 0.02, 10.0
_LONGEST_PAUSE_S = 2.0


class Follower:
    """One engine's. Its methods take that engine's ``core``."""

    def __init__(self) -> None:
        self.has_new_request = False
        self._is_doubted = self._was_updated = False
        self._paid_at = self._due_at = 0.0
        """When the looks so far will have had their share of time, and when the next is due regardless."""
        self._replaced_adapters: set[int] = set()
        """Those of whose earlier selves vLLM may still have pages."""

    @staticmethod
    def of(core: Any) -> "Follower":
        if not isinstance(follower := getattr(core, "tensorkeel_follower", None), Follower):
            follower = core.tensorkeel_follower = Follower()
        return follower

    def doubt(self) -> None:
        """Something has happened that may come with other weights."""
        self._is_doubted = True

    def before_update(self, core: Any) -> None:
        self._was_updated = True
        for connector in sharing(core):
            connector.leave_shared_cache()

    def before_reset(self, core: Any) -> None:
        """LMCache has stored the old weights' pages that vLLM has kept until now."""
        self.doubt()
        if self._was_updated:
            self.before_update(core)
        self._leave_adapters(core, self._replaced_adapters)

    def after_reset(self, core: Any) -> None:
        self._replaced_adapters = set()
        for connector in ours(core.scheduler.connector):
            connector.standing.note_reset()

    def before_step(self, core: Any, is_in_callers_process: bool) -> None:
        if not core.scheduler.has_unfinished_requests():
            return
        now, is_new = time.monotonic(), self.has_new_request
        has_time = not core.scheduler.running or now + _BURST_S >= self._paid_at
        if is_in_callers_process:
            # Its caller can reach the model between any two steps.
            self.look(core, Look.THOROUGH if is_new else Look.QUICK)
        elif self._is_doubted or (is_new and has_time) or now >= min(self._paid_at, self._due_at):
            self.look(core)
        self.has_new_request = False

    def look(self, core: Any, look: Look = Look.QUICK) -> None:
        # Its parameters may have no memory then, and it computes nothing.
        if core.model_executor.is_sleeping or not sharing(core):
            return
        look, self._is_doubted = Look.DIGEST if self._is_doubted else look, False
        began = time.monotonic()
        news = core.model_executor.collective_rpc(updates.news_in, args=(look,))
        if any(it.has_other_weights for it in news):
            self.before_update(core)
        if look is Look.QUICK:
            now = time.monotonic()
            paid_at = max(self._paid_at, began) + (now - began) / _SHARE_OF_TIME
            self._due_at = now + _LONGEST_PAUSE_S
            self._paid_at = min(paid_at, self._due_at + _BURST_S)
        self._leave_adapters(core, {number for it in news for number in it.replaced_adapters})
        for index, connector in enumerate(ours(core.scheduler.connector)):
            connector.standing.is_doubted |= look is Look.DIGEST or any(it.has_new_witness for it in news)
            connector.follow_weights(partial(on_workers, core, index), core.reset_encoder_cache)

    def _leave_adapters(self, core: Any, numbers: set[int]) -> None:
        self._replaced_adapters |= numbers
        for connector in ours(core.scheduler.connector, "leave_adapters"):
            connector.leave_adapters(numbers)


def sharing(core: Any) -> list[Any]:
    """Our connectors and LMCache's."""
    return ours(core.scheduler.connector, "leave_shared_cache")


def ours(connector: Any, method: str = "settle_worker") -> list[Any]:
    """vLLM's `MultiConnector` holds several."""
    return [one for one in getattr(connector, "_connectors", [connector]) if hasattr(one, method)]


def on_workers(core: Any, index: int, method: str, *arguments: object) -> list[Any]:
    """Calls the workers' halves of one of `ours`."""
    return list(core.model_executor.collective_rpc(_in_worker, args=(index, method, *arguments)))


def _in_worker(worker: Any, index: int, method: str, *arguments: object) -> Any:
    return getattr(ours(get_kv_transfer_group())[index], method)(*arguments)
