"""Whether a transformers model still computes what its namespace stands for."""

import inspect
import logging
import re
import sys
import threading
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, partial
from typing import Any

import torch
from torch.nn.modules import module as all_modules
from transformers.modeling_utils import ALL_ATTENTION_FUNCTIONS, PreTrainedModel

from tensorkeel.engines import identity
from tensorkeel.engines.fingerprints import Watch, digest_of, hash_of

# Their hooks and layers place, record or compile, or do what the parameters and the configuration tell.
_LIBRARIES = frozenset({"accelerate", "peft", "tensorkeel", "torch", "transformers"})
_FOLDERS_CODE = "transformers_modules"
_INCIDENTAL = re.compile(r"^_|cached|_token_id$")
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
        self._patch: str | None = None
        self._reported: str | None = None

    def look(self, *, thorough: bool = False) -> None:
        """Reads the model, for `doubt` and `count`."""
        with _LOOKING:
            if self._watch.has_changed(thorough=thorough):
                self.count += 1
                self._has_same_tensors = self._digest is not None and self._digest_now() == self._digest
            self._has_same_modules = modules_of(self._model) == self._modules
            self._patch = next(_patches(self._model), None)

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
    """The identity of each layer's class and numbers. For the caller's own, also of its code and tensors."""
    found: list[object] = []
    for one in model.modules():
        kind: Any = type(one)
        if (package := _package(kind.__module__)) == _FOLDERS_CODE:
            found.append(_source(inspect.getmodule(kind) or kind))
        elif package not in _LIBRARIES:
            found.append([kind.__module__, kind.__qualname__, _source(kind), _attributes(one)])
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
    return sorted(item for item in items if type(item[1]) in (int, float) and not _INCIDENTAL.search(item[0]))


def _attributes(module: Any) -> dict[str, object]:
    return {
        name: hash_of(value) if isinstance(value, torch.Tensor) else value
        for name, value in vars(module).items()
        if name not in ("training", "_output_capturing_hooks_installed")
        if isinstance(value, int | float | torch.Tensor)
    }


def _foreign_hooks(model: Any) -> Iterator[str]:
    """What a hook does may depend on anything in its process, so no name can stand for it."""
    head = model.get_output_embeddings()  # It comes after all keys.
    shared = [*all_modules._global_forward_pre_hooks.values(), *all_modules._global_forward_hooks.values()]
    if not all(map(_is_known, shared)):
        yield "a hook on all modules"
    for name, one in model.named_modules():
        hooks = [*one._forward_pre_hooks.values(), *one._forward_hooks.values(), vars(one).get("forward")]
        if one is not head and not all(_is_known(hook, one) for hook in hooks):
            yield f"a hook or a replaced forward on {name or 'the model'}"


def _patches(model: Any) -> Iterator[str]:
    """Code of the libraries that this model runs, and that the process has replaced."""
    kinds = {type(one) for one in model.modules() if _package(type(one).__module__) in _LIBRARIES}
    code = {f"{kind.__name__}.forward": kind.forward for kind in kinds}
    for name in {kind.__module__ for kind in kinds if kind.__module__.startswith("transformers.models.")}:
        code |= {f"{name}.{it}": getattr(sys.modules[name], it, None) for it in _functions_of(name)}
    attention = model.config.get_text_config(decoder=True)._attn_implementation
    code[f"attention {attention!r}"] = ALL_ATTENTION_FUNCTIONS.get(attention)
    return (f"other code for {name}" for name, it in sorted(code.items()) if not _is_known(it))


@cache
def _functions_of(module: str) -> list[str]:
    with suppress(OSError):
        return re.findall(r"(?m)^def (\w+)", inspect.getsource(sys.modules[module]))
    return []


def _is_known(code: Any, module: Any = None) -> bool:
    """A wrapper may have taken the `__module__` of what it wraps, so this goes by its globals."""
    if code is None or getattr(code, "__func__", code) is getattr(type(module), "forward", None):
        return True
    package = _package(getattr(code, "__globals__", {}).get("__name__", type(code).__module__))
    if isinstance(code, partial):
        is_known = _is_known(code.func, module)
    elif package == "kernels" and isinstance(code, torch.nn.Module):
        # Once it is installed, it makes a layer around each function for which a kernel could be asked.
        inner = [cell.cell_contents for cell in getattr(code.forward, "__closure__", None) or ()]
        is_known = bool(inner) and all(_is_known(it, code) for it in (*inner, vars(code).get("forward")))
    elif package == "compressed_tensors":
        is_known = getattr(code, "__name__", None) != "_hook"  # That one calls a hook of the caller's.
    else:
        is_known = package in _LIBRARIES
    return is_known and _is_known(getattr(code, "__wrapped__", None), module)


def _package(module: str) -> str:
    return module.partition(".")[0]
