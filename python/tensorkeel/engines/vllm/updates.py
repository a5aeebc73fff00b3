"""Which weights a rank has, and what the ranks' answers add up to.

The engine shares blocks only if all name the same, and vLLM has no page of other weights.
"""

import inspect
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial
from typing import Any, NamedTuple

from vllm.logger import init_logger

from tensorkeel.engines import identity
from tensorkeel.engines.provenance import FIRST, Loads
from tensorkeel.engines.vllm import loras, reloads, variations
from tensorkeel.engines.vllm.changes import Changes
from tensorkeel.engines.vllm.witnesses import Tensors, Witnesses

_REMEMBERED, _MAX_LOGGED = 64, 8
_LOSSY = (
    "tensorkeel: after vLLM's reload, %s. THIS ENGINE MAY NOT ANSWER AS THE NEW VERSION DOES, and does not "
    "use the shared cache. Restart it with that version."
)

logger = init_logger("vllm.tensorkeel")


class Look(Enum):
    """How closely a rank looks at its weights. See `fingerprints`."""

    QUICK = auto()
    THOROUGH = auto()
    DIGEST = auto()


class News(NamedTuple):
    """What has happened in a rank since the last look."""

    has_other_weights: bool = False
    has_new_witness: bool = False
    replaced_adapters: frozenset[int] = frozenset()


class Held(NamedTuple):
    """The weights of one rank."""

    version: str | None
    """`FIRST`, the identity of a checkout's weights, or `None` if they are unknown."""
    contents: str = ""
    is_witnessed: bool = True
    """Whether a rank that has started with that version has the very same tensors."""
    is_verbatim: bool = False
    """Whether they are mere slices of the version's, and so alike for any number of ranks."""


def name_of(ranks: list[Held]) -> str:
    """For ranks that have one version. Without a witness for each, they share only with their like."""
    if all(it.is_witnessed for it in ranks):
        return str(ranks[0].version)
    is_verbatim = all(it.is_verbatim for it in ranks)
    return identity.digest([ranks[0].version, "verbatim" if is_verbatim else [it.contents for it in ranks]])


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


@dataclass
class _Switch:
    tensors: Tensors
    is_lossy: bool
    is_verbatim: bool


class RankWeights:
    """In a worker: notices when its weights change. It begins once the worker has warmed up."""

    def __init__(self, worker: Any) -> None:
        self.layer_options: dict[str, Any] | None = None
        """Whoever wants to know what is `held` after a switch sets these, before the warm-up."""
        self._worker = worker
        self._changes: Changes | None = None
        self._witnesses: Witnesses | None = None
        self._first: str | None = None
        self._digest: str | None = None
        self._switches: dict[str, _Switch] = {}
        """By their digests, the latest weights that our loader has given."""
        self._held = Held(FIRST)
        worker.compile_or_warm_up_model = partial(self._warm_up, worker.compile_or_warm_up_model)
        if worker.vllm_config.lora_config:
            loras.install()

    @staticmethod
    def of_caller() -> "RankWeights | None":
        """That of the worker which is calling its connector. vLLM gives a connector no other way to it."""
        from vllm.v1.worker.worker_base import WorkerBase

        for frame, _ in traceback.walk_stack(inspect.currentframe()):
            if isinstance(worker := frame.f_locals.get("self"), WorkerBase):
                if not isinstance(weights := getattr(worker, "tensorkeel_weights", None), RankWeights):
                    weights = worker.tensorkeel_weights = RankWeights(worker)
                return weights
        return None

    def news(self, look: Look) -> News:
        before, held = self._digest, self._held
        if self._changes:
            self._digest = self._changes.digest(thorough=look is Look.THOROUGH, afresh=look is Look.DIGEST)
        self._held = self._judge()
        has_changed = self._digest is None or self._digest != before
        adapters = loras.take_replaced(reads_files=look is not Look.QUICK)
        return News(has_changed, self._held != held, adapters)

    def held(self) -> Held:
        """As of the last look."""
        return self._held

    def close(self) -> None:
        if self._witnesses:
            self._witnesses.close()

    def _judge(self) -> Held:
        if self._witnesses and (switch := self._switches.get(self._digest or "")):
            verdict = self._witnesses.confirm(switch.tensors)
            if verdict or (verdict is None and not switch.is_lossy):
                return Held(*switch.tensors, bool(verdict), switch.is_verbatim)
            if not switch.is_lossy:
                switch.is_lossy = True
                logger.error(_LOSSY, "the tensors differ from those of an engine that started with them")
        return Held(FIRST if self._digest and self._digest == self._first else None)

    def _warm_up(self, warm_up: Callable[[], Any]) -> Any:
        outcome, worker, config = warm_up(), self._worker, self._worker.vllm_config
        if self._changes:
            return outcome
        self._changes = Changes(worker)
        self._first = self._digest = self._changes.digest()
        loads = Loads(config.model_config.model)
        if self.layer_options is not None and loads.has_given_first:
            version = identity.weights_at(config.model_config.model)
            first = Tensors(version, reloads.contents(worker.get_model()))
            rank = config.parallel_config.rank % config.parallel_config.world_size
            kind = variations.of_tensors(config, worker.get_model())
            self._witnesses = Witnesses(self.layer_options, rank, kind, first)
            worker.reload_weights = partial(self._reload, worker.reload_weights, loads, self._witnesses)
        return outcome

    def _reload(
        self, reload: Callable[..., None], loads: Loads, witnesses: Witnesses, *arguments: Any, **options: Any
    ) -> None:
        loads.begin()
        with (followed := reloads.Reload(model := self._worker.get_model())).following():
            reload(*arguments, **options)
        if not (_is_as_at_the_start(*arguments, **options) and (version := loads.version())):
            return
        # This also waits for the device, which the threads that hash do not.
        if not (digest := self._changes and self._changes.digest(afresh=True)):
            return
        left_out = followed.left_out(loads.lacks_tensors())
        switch = _Switch(Tensors(version, reloads.contents(model)), bool(left_out), followed.is_verbatim())
        witnesses.seek(switch.tensors)
        if left_out and not witnesses.confirm(switch.tensors):
            examples = ", ".join(left_out[:_MAX_LOGGED])
            logger.error(_LOSSY, f"{len(left_out)} tensors have not been filled, such as {examples}")
        self._switches.pop(digest, None)
        self._switches = dict([*self._switches.items(), (digest, switch)][-_REMEMBERED:])


def news_in(worker: Any, look: Look) -> News:
    """A worker whose connector shares nothing is not followed."""
    weights = getattr(worker, "tensorkeel_weights", None)
    return weights.news(look) if isinstance(weights, RankWeights) else News()


def _is_as_at_the_start(
    weights_iterator: object = None, weights_path: object = None, is_checkpoint_format: object = True
) -> bool:
    return weights_iterator is None and bool(is_checkpoint_format)
