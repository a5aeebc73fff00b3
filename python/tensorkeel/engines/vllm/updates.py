"""Has the shared cache follow an engine's weights.

Any reset, resume or call to the workers may come with other weights. So before the next step each rank is
asked which it has. The engine shares blocks only if all name the same, and vLLM has no page of other weights.
"""

from collections.abc import Callable
from functools import wraps
from typing import Any
from weakref import WeakValueDictionary

from tensorkeel.engines.provenance import FIRST, Provenance

_workers: WeakValueDictionary[str, Any] = WeakValueDictionary()


class Standing:
    """In the scheduler: whose blocks the engine may share."""

    def __init__(self) -> None:
        self.weights: str | None = FIRST
        """What all ranks named when they were last asked, or `None`."""
        self.is_doubted = False
        """Whether they may have changed since."""
        self.has_pages = False
        """Whether vLLM has given out pages since its cache was last emptied."""
        self.is_mixed = False
        """Whether some of those are from earlier weights. Whatever is computed after them is wrong too."""

    @property
    def shared(self) -> str | None:
        return None if self.is_mixed else self.weights

    def note_reset(self) -> None:
        self.has_pages = self.is_mixed = False

    def hear(self, answers: list[str | None]) -> bool:
        """Takes in what each rank has. Returns whether that is other than before."""
        before, self.weights = self.weights, answers[0] if len(set(answers)) == 1 else None
        self.is_mixed |= self.has_pages and self.weights != before
        self.is_doubted = False
        return self.weights != before


class RankWeights:
    """In a worker: which weights it has. Make it once they are loaded."""

    def __init__(self, config: Any) -> None:
        # It is missing if `VLLM_PLUGINS` leaves out ours.
        self._engine, self._provenance = config.instance_id, None
        if worker := _workers.get(self._engine):
            self._provenance = Provenance(worker.get_model(), config.model_config.model)
            worker.reload_weights = self._watching(worker.reload_weights, self._provenance)

    def current(self) -> str | None:
        return self._provenance.current(self._model()) if self._provenance else None

    def _model(self) -> Any:
        return _workers[self._engine].get_model()

    def _watching(self, reload: Callable[..., None], provenance: Provenance) -> Callable[..., None]:
        def reload_weights(*arguments: Any, **options: Any) -> None:
            provenance.begin_update()
            reload(*arguments, **options)
            if _is_as_at_the_start(*arguments, **options):
                provenance.end_update(self._model())

        return reload_weights


def install() -> None:
    """Notes each worker as it is made, since vLLM gives a connector no way to its model."""
    from vllm.v1.worker.worker_base import WorkerBase

    make_worker = WorkerBase.__init__

    @wraps(make_worker)
    def __init__(worker: Any, *arguments: Any, **options: Any) -> None:
        make_worker(worker, *arguments, **options)
        _workers[worker.vllm_config.instance_id] = worker

    WorkerBase.__init__ = __init__


def _is_as_at_the_start(
    weights_iterator: object = None, weights_path: object = None, is_checkpoint_format: object = True
) -> bool:
    return weights_iterator is None and bool(is_checkpoint_format)
