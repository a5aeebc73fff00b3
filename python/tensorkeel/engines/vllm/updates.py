"""Which weights a rank has, and what the ranks' answers add up to.

The engine shares blocks only if all name the same, and vLLM has no page of other weights.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import torch
from vllm.logger import init_logger

from tensorkeel.engines import identity
from tensorkeel.engines.fingerprints import digest_of
from tensorkeel.engines.provenance import FIRST, Loads
from tensorkeel.engines.vllm import loras, releases, reloads, variations
from tensorkeel.engines.vllm.witnesses import Tensors, Witnesses

_REMEMBERED, _MAX_LOGGED = 64, 8
_LOSSY = (
    "tensorkeel: after vLLM's reload, %s. THIS ENGINE MAY NOT ANSWER AS THE NEW VERSION DOES, and does not "
    "use the shared cache. Restart it with that version."
)

logger = init_logger("vllm.tensorkeel")


class News(NamedTuple):
    """What has happened in a rank since it was last asked."""

    has_other_weights: bool
    awaits_witness: bool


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
        return self.weights != before


@dataclass
class _Switch:
    tensors: Tensors
    is_lossy: bool
    is_verbatim: bool


class RankWeights:
    """In a worker that has warmed up: tells which weights it has."""

    def __init__(self, worker: Any) -> None:
        self.held = Held(FIRST)
        """As of the last `news`."""
        self._worker, self._state = worker, _State(worker)
        self._witnesses: Witnesses | None = None
        self._first = self._digest = digest_of(self._state)
        self._switches: dict[str, _Switch] = {}
        """By their digests, the latest weights that our loader has given."""
        if worker.vllm_config.lora_config:
            loras.install()

    def name_switches(self, layer_options: dict[str, Any]) -> None:
        """Otherwise all weights but the first are unknown."""
        worker, config = self._worker, self._worker.vllm_config
        loads = Loads(config.model_config.model)
        if loads.has_given_first and not self._witnesses:
            first = Tensors(
                identity.weights_at(config.model_config.model), reloads.contents(worker.get_model())
            )
            rank = config.parallel_config.rank % config.parallel_config.world_size
            kind = variations.of_tensors(config, worker.get_model())
            self._witnesses = Witnesses(layer_options, rank, kind, first)
            releases.replace(worker, "reload_weights", partial(self._reload, loads, self._witnesses))

    def news(self, reads: bool) -> News:
        """If it ``reads``, that is all of its tensors."""
        before, self._digest = self._digest, digest_of(self._state) if reads else self._digest
        self.held = self._judge()
        switch = self._switches.get(self._digest or "")
        awaits = bool(switch and self._witnesses and self._witnesses.confirm(switch.tensors) is not True)
        return News(self._digest is None or self._digest != before, awaits)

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

    def _reload(
        self, loads: Loads, witnesses: Witnesses, reload: Callable[..., None], *arguments: Any, **options: Any
    ) -> None:
        loads.begin()
        with (followed := reloads.Reload(model := self._worker.get_model())).following():
            reload(*arguments, **options)
        if not (_is_as_at_the_start(*arguments, **options) and (version := loads.version())):
            return
        # This also waits for the device, which the threads that hash do not.
        if not (digest := digest_of(self._state)):
            return
        left_out = followed.left_out(loads.lacks_tensors())
        switch = _Switch(Tensors(version, reloads.contents(model)), bool(left_out), followed.is_verbatim())
        witnesses.seek(switch.tensors)
        if left_out and not witnesses.confirm(switch.tensors):
            examples = ", ".join(left_out[:_MAX_LOGGED])
            logger.error(_LOSSY, f"{len(left_out)} tensors have not been filled, such as {examples}")
        self._switches.pop(digest, None)
        self._switches = dict([*self._switches.items(), (digest, switch)][-_REMEMBERED:])


class _State(torch.nn.Module):
    """The tensors of a worker's model that its steps do not write, all as parameters."""

    def __init__(self, worker: Any) -> None:
        super().__init__()
        self._worker = worker
        buffers, dtype = worker.get_model().named_buffers(), worker.vllm_config.model_config.dtype
        # The first step that is not compiled casts these.
        self._uncast = {name for name, it in buffers if name.endswith("cos_sin_cache") and it.dtype != dtype}

    def named_parameters(self, *_: Any, **__: Any) -> Iterator[tuple[str, Any]]:
        model = self._worker.get_model()
        buffers = (it for it in model.named_buffers() if it[0].split(".")[-1] not in reloads.WRITTEN_BY_STEPS)
        for name, tensor in (*model.named_parameters(), *buffers):
            if not (tensor.is_meta or name in self._uncast):
                yield name, tensor

    def get_submodule(self, target: str) -> Any:
        return self._worker.get_model().get_submodule(target)


def news_in(worker: Any, reads: bool) -> News:
    """`RankWeights.news`, for the scheduler's process to call."""
    weights: RankWeights = worker.tensorkeel_weights
    return weights.news(reads)


def _is_as_at_the_start(
    weights_iterator: object = None, weights_path: object = None, is_checkpoint_format: object = True
) -> bool:
    return weights_iterator is None and bool(is_checkpoint_format)
