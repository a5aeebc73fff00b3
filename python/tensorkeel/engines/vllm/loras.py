"""The contents of the LoRA adapters that a worker has loaded, which vLLM's hashes know by name and path.

vLLM reads an adapter's files lazily, and again after an eviction, and keeps its old blocks meanwhile. So an
adapter has a digest only from its first load on, and only while every load has read the same files.

A worker keeps adapters by number. So a request is computed with whatever was last loaded under its number.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache
from typing import Any, NamedTuple

from tensorkeel.engines import identity
from tensorkeel.engines.vllm import releases

Name = tuple[str, str]
Use = tuple[int, Name]

_CONFIG = "adapter_config.json"
_SETTINGS = (
    *("lora_dtype", "target_modules", "enable_tower_connector_lora"),
    *("enable_mixed_moe_lora_format", "enable_moe_shared_loras"),
)


@dataclass
class Lora:
    """What was first loaded under one name and path."""

    path: str
    stamp: str
    settings: list[object]
    is_mixed: bool = False
    """Other contents may have been loaded too, so nobody knows which have computed a page."""
    _weights: str | None = None

    def key_prefix(self) -> bytes | None:
        """What the keys of its blocks begin with, or `None` if it shares none. It may read the files."""
        if self.is_mixed or stamp_of(self.path) != self.stamp:
            return None
        try:
            self._weights = self._weights or identity.weights_since(self.stamp, self.path, config=_CONFIG)
        except (OSError, ValueError):
            return None
        return bytes.fromhex(identity.digest([self._weights, self.settings])) if self._weights else None


class _Held(NamedTuple):
    name: Name
    path: str
    stamp: str
    settings: list[object]


loaded: dict[Name, Lora] = {}
_held: dict[int, _Held] = {}
"""What was last loaded under each number."""
_replaced: set[int] = set()


def name_of(request: Any) -> Name:
    """What vLLM's hashes cover of a `LoRARequest`."""
    return request.lora_name, request.lora_path


def use_of(request: Any) -> Use:
    return request.lora_int_id, name_of(request)


def stamp_of(path: str) -> str:
    """Changes whenever an adapter's files do."""
    return identity.stamp(path, config=_CONFIG)


def note_step(uses: Iterable[Use]) -> None:
    """A step has computed pages for these. They stay in vLLM's cache, whichever tensors it has used."""
    for number, name in uses:
        if number not in _held or _held[number].name != name:
            loaded.setdefault(name, Lora(name[1], "", [])).is_mixed = True


def take_replaced(worker: object) -> frozenset[int]:
    """The numbers that have got other tensors since the last call, or will if their files are read again."""
    touched = {number for number, it in _held.items() if stamp_of(it.path) != it.stamp}
    numbers = frozenset(_replaced | touched)
    _replaced.clear()
    return numbers


@cache
def install() -> None:
    """Call it in a worker, before its first request."""
    from vllm.lora.utils import get_adapter_absolute_path
    from vllm.lora.worker_manager import WorkerLoRAManager

    def load_and_note(load: releases.Call, manager: Any, request: Any, *rest: Any, **options: Any) -> Any:
        path = get_adapter_absolute_path(request.lora_path)
        settings = [request.is_3d_lora_weight, *(getattr(manager.lora_config, name) for name in _SETTINGS)]
        stamp, adapter = stamp_of(path), load(manager, request, *rest, **options)
        first = loaded.setdefault(name_of(request), Lora(path, stamp, settings))
        is_same = first.stamp == stamp == stamp_of(path) and first.settings == settings
        first.is_mixed |= not is_same
        number, name = use_of(request)
        if manager.lora_config.enable_tower_connector_lora:
            # vLLM keeps the embeddings of pictures by the adapter's name alone.
            for namesake in (it for it in loaded if it[0] == name[0] and it != name):
                first.is_mixed = loaded[namesake].is_mixed = True
        held = _Held(name, path, stamp, settings)
        if _held.get(number, held) != held:
            _replaced.add(number)
        _held[number] = held
        return adapter

    releases.replace(WorkerLoRAManager, "_load_adapter", load_and_note)
