"""Whether a transformers model still computes what its namespace stands for."""

import hashlib
import inspect
import logging
import re
import threading
from collections.abc import Iterator
from contextlib import suppress
from enum import Enum
from functools import cache, partial
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, MethodDescriptorType, MethodType
from typing import Any

import numpy
import torch
from torch.nn.modules import module as all_modules
from torch.overrides import _get_current_function_mode_stack
from torch.utils._python_dispatch import _get_current_dispatch_mode_stack
from transformers.modeling_utils import ALL_ATTENTION_FUNCTIONS, PreTrainedModel

from tensorkeel.engines import identity
from tensorkeel.engines.fingerprints import Watch, digest_of, hash_of
from tensorkeel.engines.patches import LIBRARIES, Patches, is_known, package_of

_FOLDERS_CODE = "transformers_modules"
_INCIDENTAL = re.compile(
    r"^_|cached|_token_id$|^output_|^(training|gradient_checkpointing|use_cache|return_dict)$"
)
_MEMO = re.compile(r"(^|_)(cache[ds]?|memo)(_|$)")
# By these, `compressed_tensors` decides how a layer rounds.
_ROUNDING = ("quantization_scheme", "quantization_status", "quantization_enabled")
# What torch and transformers note on a module. It says where the model is from, or is watched elsewhere.
_BOOKKEEPING = frozenset(
    {*vars(torch.nn.Module()), "_output_capturing_hooks_installed", "_require_grads_hooks"}
    | {"name_or_path", "hf_device_map", "model_tags", "warnings_issued", "_weight_conversions"}
    | {"forward", "_old_forward", "_compiled_call", "_compiled_call_impl", "_gradient_checkpointing_func"}
    | {"generate", "prepare_inputs_for_generation", "_prepare_encoder_decoder_kwargs_for_generation"}
)
_PLAIN = (int, float, str, bytes, range, slice, Enum, torch.dtype)
_COLLECTION = (list, tuple, set, frozenset, dict)
_CODE = (BuiltinFunctionType, FunctionType, MethodDescriptorType, MethodType, partial)
_ARRAYS = (torch.Tensor, numpy.ndarray, numpy.generic)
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

    def look(self, *, thorough: bool = False) -> None:
        """Reads the model, for `doubt` and `count`."""
        with _LOOKING:
            if self._watch.has_changed(thorough=thorough):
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
    """The identity of each layer's class and numbers. For the caller's own, also of its code and tensors."""
    found: list[object] = []
    for one in model.modules():
        kind: Any = type(one)
        if (package := package_of(kind.__module__)) == _FOLDERS_CODE:
            found += [_source(inspect.getmodule(kind) or kind), _strings(one)]
        elif package not in LIBRARIES:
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
    return sorted(
        item for item in items if type(item[1]) in (bool, int, float) and not _INCIDENTAL.search(item[0])
    )


def _strings(module: Any) -> dict[str, str]:
    own = {name: it for name, it in vars(module).items() if name not in _BOOKKEEPING}
    return {name: it for name, it in own.items() if isinstance(it, str) and not _INCIDENTAL.search(name)}


def _attributes(module: Any) -> dict[str, object]:
    return {
        name: _contents(value)
        for name, value in vars(module).items()
        if name not in _BOOKKEEPING and isinstance(value, (*_PLAIN, *_COLLECTION, *_CODE, *_ARRAYS))
        if not (isinstance(value, _COLLECTION) and _MEMO.search(name))
    }


def _contents(value: object, within: tuple[int, ...] = ()) -> object:
    """The same in every process. Other objects are known only by their class."""
    if isinstance(value, torch.Tensor):
        return hash_of(value)
    if isinstance(value, _PLAIN):
        return value
    if id(value) in within or (parts := _parts(value)) is None:
        return [type(value).__qualname__]
    found = [_contents(part, (*within, id(value))) for part in parts]
    return sorted(found, key=repr) if isinstance(value, set | frozenset) else found


def _parts(value: object) -> list[object] | None:
    match value:
        case dict():
            return list(value.items())
        case list() | tuple() | set() | frozenset():
            return list(value)
        case numpy.ndarray() | numpy.generic():
            items = value.tolist() if value.dtype.hasobject else hashlib.sha256(value.tobytes()).hexdigest()
            return [str(value.dtype), value.shape, items]
        case partial():
            return [value.func, value.args, value.keywords]
        case MethodType():
            return [value.__func__]
        case BuiltinFunctionType() | MethodDescriptorType():
            return [getattr(value, "__module__", None), value.__qualname__]
        case FunctionType():
            return [value.__code__, value.__defaults__, value.__kwdefaults__, value.__closure__]
        case CodeType():
            return [value.co_qualname, value.co_code, value.co_names, value.co_consts]
        case CellType():
            with suppress(ValueError):  # It may be empty.
                return [value.cell_contents]
    return None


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
