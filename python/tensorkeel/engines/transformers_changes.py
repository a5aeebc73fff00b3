"""Whether a transformers model still computes what its namespace stands for."""

import inspect
import logging
import re
import threading
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from typing import Any

from torch.nn.modules import module as all_modules
from torch.overrides import _get_current_function_mode_stack
from torch.utils._python_dispatch import _get_current_dispatch_mode_stack
from transformers.modeling_utils import ALL_ATTENTION_FUNCTIONS, PreTrainedModel

from tensorkeel.engines import identity
from tensorkeel.engines.fingerprints import Watch, digest_of
from tensorkeel.engines.patches import LIBRARIES, Patches, is_known, package_of

_INCIDENTAL = re.compile(
    r"^_|cached|_token_id$|^output_|^(training|gradient_checkpointing|use_cache|return_dict)$"
)
# By these, `compressed_tensors` decides how a layer rounds.
_ROUNDING = ("quantization_scheme", "quantization_status", "quantization_enabled")
_LOOKING = threading.Lock()

logger = logging.getLogger("tensorkeel")


class Changes:
    """Compares ``model`` with what it is now. If it ``rescales``, it sets its own rotary frequencies."""

    def __init__(self, model: Any, rescales: bool) -> None:
        self.count = 0
        """How often its tensors were seen to have been written, even if with what they had."""
        self._model = model
        self._ignored = r"(?<!original_)inv_freq$" if rescales else None
        self._watch = Watch(model, ignored=self._ignored)
        self._digest, self._modules = self._digest_now(), modules_of(model)
        self._has_same_tensors = self._has_same_modules = True
        self._patches = Patches()
        self._patch: str | None = None
        self._reported: str | None = None

    def look(self) -> None:
        """Reads the model, for `doubt` and `count`."""
        with _LOOKING:
            if self._watch.has_changed():
                self.count += 1
                self._has_same_tensors = self._digest is not None and self._digest_now() == self._digest
            self._has_same_modules = modules_of(self._model) == self._modules
            self._patch = next(_patched(self._model, self._patches), None)

    def doubt(self) -> str | None:
        """What the model has that no namespace names. Each new answer is logged."""
        found = next(_foreign_hooks(self._model), self._patch)
        if not (self._has_same_tensors and self._has_same_modules):
            found = "other weights or layers than when its Sessions was made"
        if found and found != self._reported:
            logger.warning("tensorkeel: this model does not use the shared cache while it has %s", found)
        self._reported = found
        return found

    def _digest_now(self) -> str | None:
        return digest_of(self._model, buffers=True, ignored=self._ignored)


def modules_of(model: Any) -> str:
    """The identity of each layer's class and numbers, and of the source of one from outside the libraries."""
    found: list[object] = []
    for one in model.modules():
        kind: Any = type(one)
        if (package := package_of(kind.__module__)) not in LIBRARIES:
            found.append(_source(inspect.getmodule(kind) if package == "transformers_modules" else kind))
        elif "_orig_mod" not in one._modules:  # `torch.compile` adds that.
            found.append(kind.__name__)
        found += _numbers(one)
        found += [(name, repr(vars(one)[name])) for name in _ROUNDING if name in vars(one)]
        if isinstance(one, PreTrainedModel):
            found += _numbers(one.config)
    return identity.digest(found)


@cache
def _source(code: Any) -> str:
    with suppress(OSError, TypeError):
        return identity.digest(inspect.getsource(code))
    return ""


def _numbers(owner: Any) -> list[tuple[str, float]]:
    items = vars(owner).items()
    return sorted(
        item for item in items if type(item[1]) in (bool, int, float) and not _INCIDENTAL.search(item[0])
    )


def _foreign_hooks(model: Any) -> Iterator[str]:
    """What a hook does may depend on anything in its process, so no name can stand for it."""
    head = model.get_output_embeddings()  # It comes after all keys.
    shared = [*all_modules._global_forward_pre_hooks.values(), *all_modules._global_forward_hooks.values()]
    if not all(map(is_known, shared)):
        yield "a hook on all modules"
    if not all(map(is_known, [*_get_current_function_mode_stack(), *_get_current_dispatch_mode_stack()])):
        yield "a mode that intercepts torch's functions"
    for name, one in model.named_modules():
        hooks = [*one._forward_pre_hooks.values(), *one._forward_hooks.values(), vars(one).get("forward")]
        if one is not head and not all(is_known(hook, one) for hook in hooks):
            yield f"a hook or a replaced forward on {name or 'the model'}"


def _patched(model: Any, patches: Patches) -> Iterator[str]:
    names = sorted(patches.of({type(one) for one in model.modules()}))
    attention = model.config.get_text_config(decoder=True)._attn_implementation
    if not is_known(ALL_ATTENTION_FUNCTIONS.get(attention)):
        names.append(f"attention {attention!r}")
    return (f"other code for {name}" for name in names)
