"""Finds the code of libraries that a model runs, and that its process has replaced."""

import inspect
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, partial
from types import CodeType, FunctionType, ModuleType
from typing import Any

import torch

# Their hooks and layers place, record or compile, or do what the parameters and the configuration tell.
LIBRARIES = frozenset({"accelerate", "peft", "tensorkeel", "torch", "transformers", "vllm"})
_TORCH = (torch, torch.nn.functional, torch.Tensor)
# Where torch itself has a function under another name than its own.
_ALIASES = {"logsigmoid": "log_sigmoid", "threshold": "_threshold", "sym_sqrt": "_sym_sqrt"}
_OPERATORS = [f"__{side}{it}__" for side in ("", "i") for it in ("add", "sub", "mul", "matmul")]
_ENTRY = re.compile(r"(forward|apply)(_\w+)?")
# The modules that compute. Other packages do patch the libraries' logging, compilers and loaders.
_FOLLOWED = re.compile(
    r"torch\.nn\.(functional|modules\.(?!module$))|peft\.tuners|vllm\.(model_executor|v1\.attention)"
    r"|transformers\.(models|integrations|activations|masking_utils|modeling_rope_utils)"
)

# A class or a module, and the name of an attribute.
_Place = tuple[Any, str]


class Patches:
    """Follows the names in each class's ``forward``: to methods, to functions, and into torch."""

    def __init__(self) -> None:
        self._kinds: set[type] = set()
        self._seen: dict[_Place, object] = {}
        self._once_known: set[_Place] = set()
        self._found: dict[str, object] = {}

    def of(self, kinds: set[type]) -> dict[str, object]:
        """The replacements, by the names of what they replace."""
        if kinds != self._kinds or any(_at(*place) is not it for place, it in self._seen.items()):
            self._kinds, self._seen = kinds, {}
            for kind in kinds:
                if package_of(kind.__module__) in LIBRARIES:
                    self._seen |= _reached_from(kind)
            functions = {place: it for place, it in self._seen.items() if callable(it)}
            known = {place for place, it in functions.items() if _is_in_its_place(it, *place)}
            self._once_known |= known
            self._found = {
                f"{place[0].__name__}.{place[1]}": it
                for place, it in functions.items()
                if place not in known and (place in self._once_known or _is_a_librarys(*place))
            }
        return self._found


def is_known(code: Any, module: Any = None) -> bool:
    """A wrapper may have taken the `__module__` of what it wraps, so this goes by its globals."""
    if code is None or getattr(code, "__func__", code) is getattr(type(module), "forward", None):
        return True
    package = package_of(getattr(code, "__globals__", {}).get("__name__", type(code).__module__))
    if isinstance(code, partial):
        is_own = is_known(code.func, module)
    elif package == "kernels" and isinstance(code, torch.nn.Module):
        # Once it is installed, it makes a layer around each function for which a kernel could be asked.
        inner = [cell.cell_contents for cell in getattr(code.forward, "__closure__", None) or ()]
        is_own = bool(inner) and all(is_known(it, code) for it in (*inner, vars(code).get("forward")))
    elif package == "compressed_tensors":
        is_own = getattr(code, "__name__", None) != "_hook"  # That one calls a hook of the caller's.
    else:
        is_own = package in LIBRARIES
    return is_own and is_known(getattr(code, "__wrapped__", None), module)


def package_of(module: str) -> str:
    return module.partition(".")[0]


def _at(owner: Any, name: str) -> object:
    """Binds no method, and imports nothing that a module would import lazily."""
    for scope in map(vars, owner.__mro__ if isinstance(owner, type) else [owner]):
        if name in scope:
            return scope[name].__func__ if isinstance(scope[name], staticmethod) else scope[name]
    return None


def _reached_from(kind: type) -> dict[_Place, object]:
    found: dict[_Place, object] = {}
    places: list[_Place] = [(kind, name) for name in dir(kind) if _ENTRY.fullmatch(name)]
    places += [(torch.Tensor, name) for name in _OPERATORS]
    places += [(torch.nn.functional, "scaled_dot_product_attention")]  # Attention is called through a table.
    if kind.__module__.startswith("transformers.models."):
        # Kernels' wrappers and scripted functions hide what they call.
        home = sys.modules[kind.__module__]
        places += [(home, name) for name in _functions_of(home)]
    while places:
        if (place := places.pop()) in found or not callable(code := _at(*place)) or isinstance(code, type):
            continue
        found[place] = code
        if not isinstance(code, FunctionType) or not isinstance(inner := inspect.unwrap(code), FunctionType):
            continue
        if _FOLLOWED.match(module := inner.__globals__.get("__name__", "")) and module in sys.modules:
            owners = (kind, sys.modules[module], *_TORCH)
            places += [(owner, name) for name in _names_in(inner.__code__) for owner in owners]
    return found


def _names_in(code: CodeType) -> Iterator[str]:
    yield from (name for name in code.co_names if not name.startswith("__"))
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _names_in(inner)


def _is_in_its_place(code: Any, owner: Any, name: str) -> bool:
    while _is_a_standard_wrapper(code):
        code = code.__wrapped__
    if owner not in _TORCH:
        return is_known(code) and not _is_borrowed(code, owner, name)
    is_native = inspect.isbuiltin(code) or inspect.ismethoddescriptor(code)
    return (is_native or is_known(code)) and getattr(code, "__name__", "") in (name, _ALIASES.get(name))


def _is_borrowed(code: Any, owner: Any, name: str) -> bool:
    """Whether it is a model's function that was written for another place."""
    inner = inspect.unwrap(code)
    if not isinstance(inner, FunctionType) or not inner.__module__.startswith("transformers.models."):
        return False
    origin = inner.__module__, inner.__qualname__
    if isinstance(owner, type):
        return origin not in [(base.__module__, f"{base.__qualname__}.{name}") for base in owner.__mro__]
    return name in _functions_of(owner) and origin != (owner.__name__, name)


def _is_a_standard_wrapper(code: Any) -> bool:
    """Such as a cache, or a mark of deprecation."""
    package = package_of(getattr(code, "__globals__", {}).get("__name__", type(code).__module__))
    is_standard = package in ("contextlib", "functools", "typing_extensions", "warnings")
    return is_standard and hasattr(code, "__wrapped__") and not isinstance(code, partial)


def _is_a_librarys(owner: Any, name: str) -> bool:
    """A module may import its functions from any package."""
    if owner in _TORCH:
        return not name.startswith(("_", "has_torch_function"))
    return not isinstance(owner, ModuleType) or name in _functions_of(owner)


@cache
def _functions_of(module: ModuleType) -> list[str]:
    with suppress(OSError):
        return re.findall(r"(?m)^def (\w+)", inspect.getsource(module))
    return []
