"""Has the shared cache follow the weights of one of SGLang's schedulers.

An update ends the sharing. It begins again once all ranks have named the same known weights, and SGLang's own
cache has been flushed and not used since.

Each rank's pages depend on the weights of the others. So one that withdraws counts that in the store of their
process group before it computes again, and all look there before they load or save a page.
"""

import logging
from importlib.metadata import entry_points
from typing import Any

import torch
from sglang.srt.constants import GPU_MEMORY_TYPE_WEIGHTS
from sglang.srt.distributed.communication_op import control_request_all_gather_object
from sglang.srt.runtime_context import get_context, get_model, get_observability, get_parallel

from tensorkeel.engines import identity, sglang_plugin
from tensorkeel.engines.provenance import FIRST, Provenance
from tensorkeel.engines.sglang_filling import sees_every_gap

_UNKNOWN = "tensorkeel: the weights are unknown, so this engine does not use the shared cache"
_WITHDRAWALS = "tensorkeel/withdrawals"

logger = logging.getLogger("tensorkeel")


class Updates:
    """Make it once ``scheduler`` has loaded its weights. Any thread may use `shared` and `show`."""

    def __init__(self, scheduler: Any) -> None:
        self._scheduler = scheduler
        self._provenance = Provenance(self._model(), get_model().model_path)
        self._agreed: str | None = FIRST
        self._shared: str | None = FIRST
        self._flushed_at: int | None = None
        """The count of forward passes at the latest flush since the sharing ended."""
        self._left_at: tuple[str | None, int] | None = None
        """What was shared when the update under way began, and the count of forward passes then."""
        self._overrides = overrides()
        self._store = torch.distributed.group.WORLD.get_group_store()
        self._withdrawals = 0
        """How many there had been when the ranks last compared their weights."""
        self._gauge = None
        if get_observability().enable_metrics:
            # Only now, since it reads on its import where SGLang gathers the metrics of its processes.
            from prometheus_client import Gauge

            text = "1 if the engine uses the shared cache, and 0 with unknown weights or no node."
            self._gauge = Gauge("sglang:tensorkeel_sharing", text, multiprocess_mode="livemin")
            self.show()

    @property
    def shared(self) -> str | None:
        """`FIRST`, the identity of later weights, or `None` if nothing may be shared."""
        # In this order, since `end` ends the sharing before it accepts a count.
        is_undisturbed = self._withdrawals == self._store.add(_WITHDRAWALS, 0)
        return self._shared if is_undisturbed and overrides() == self._overrides else None

    def show(self) -> None:
        """Sets the gauge."""
        if self._gauge:
            process = sglang_plugin.process
            is_kept_out = process.has_left or process.is_unnamed or not process.has_node
            self._gauge.set(bool(self._shared) and not is_kept_out)

    def foreign_code(self) -> str | None:
        """See `identity.foreign`."""
        plugins = [it.module for it in entry_points(group="sglang.srt.plugins")]
        return identity.foreign([*plugins, *map(type, self._model().modules())])

    def begin(self) -> None:
        """The weights are about to change."""
        self._left_at = self._shared, self._scheduler.forward_ct
        self._leave()
        self._withdraw()
        self._provenance.begin_update()

    def note_loaded(self, model: Any) -> None:
        """``model``, which may be a draft, has been loaded from a folder."""
        if model is self._model():
            self._provenance.end_update(model, is_filled=sees_every_gap(model))

    def end(self) -> None:
        """Every rank calls this after a request that may have changed the weights, whatever became of it."""
        weights, left_at, self._left_at = self._current(), self._left_at, None
        own = weights, self._store.add(_WITHDRAWALS, 0), left_at == (weights, self._scheduler.forward_ct)
        answers, counts, are_untouched = zip(*control_request_all_gather_object(own), strict=True)
        # Ranks that get the request apart, as a pipeline's stages do, cannot vouch for each other.
        are_all = len(answers) == get_parallel().tp_size * get_parallel().pp_size
        agreed = answers[0] if are_all and len(set(answers)) == 1 else None
        if self._shared not in (None, agreed):
            self._leave()
        if max(counts) != self._withdrawals:
            self._share(None)
        self._agreed, self._overrides, self._withdrawals = agreed, overrides(), max(counts)
        if not agreed:
            self._withdraw()
            logger.warning(_UNKNOWN)
        # An update that was refused is followed by no flush, and needs none.
        if all(are_untouched) or self._flushed_at == self._scheduler.forward_ct:
            self._share(agreed)

    def note_flush(self) -> None:
        """SGLang's own cache is empty. That is also all that is seen of an update that bypasses SGLang."""
        self._flushed_at = self._scheduler.forward_ct
        if self._agreed and self._current() != self._agreed:
            self._withdraw()
            logger.warning(_UNKNOWN)
        self._share(self._agreed)

    def _current(self) -> str | None:
        return None if self._is_offloaded() else self._provenance.current(self._model())

    def _is_offloaded(self) -> bool:
        """Such parameters may have no memory. `end` follows once they are back."""
        return GPU_MEMORY_TYPE_WEIGHTS in self._scheduler.weight_updater.offload_tags

    def _leave(self) -> None:
        self._share(None)
        self._agreed = self._flushed_at = None

    def _withdraw(self) -> None:
        self._agreed = None
        self._store.add(_WITHDRAWALS, 1)

    def _share(self, weights: str | None) -> None:
        self._shared = weights
        self.show()

    def _model(self) -> Any:
        return self._scheduler.tp_worker.model_runner.model


def overrides() -> int:
    """How often SGLang has recorded other weights, by any path."""
    log = get_context().overrides_log()
    return sum("model_path" in fields or "weight_version" in fields for _, fields in log)
