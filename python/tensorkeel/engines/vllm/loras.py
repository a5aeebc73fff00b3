"""The contents of the LoRA adapters that a worker has loaded, which vLLM's hashes know by name and path.

vLLM reads an adapter's files lazily, and again after an eviction, and keeps its old blocks meanwhile. So an
adapter has a digest only from its first load on, and only while every load has read the same files.
"""

from dataclasses import dataclass
from functools import cache, wraps
from typing import Any

from tensorkeel.engines import identity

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
        if self.is_mixed or identity.stamp(self.path, config=_CONFIG) != self.stamp:
            return None
        try:
            self._weights = self._weights or identity.weights_since(self.stamp, self.path, config=_CONFIG)
        except (OSError, ValueError):
            return None
        return bytes.fromhex(identity.digest([self._weights, self.settings])) if self._weights else None


loaded: dict[tuple[str, str], Lora] = {}
"""By `name_of`."""


def name_of(request: Any) -> tuple[str, str]:
    """What vLLM's hashes cover of a `LoRARequest`."""
    return request.lora_name, request.lora_path


@cache
def install() -> None:
    """Call it in a worker, before its first request."""
    from vllm.lora.utils import get_adapter_absolute_path
    from vllm.lora.worker_manager import WorkerLoRAManager

    load = WorkerLoRAManager._load_adapter

    @wraps(load)
    def load_and_note(manager: Any, request: Any) -> Any:
        path = get_adapter_absolute_path(request.lora_path)
        settings = [request.is_3d_lora_weight, *(getattr(manager.lora_config, name) for name in _SETTINGS)]
        stamp, adapter = identity.stamp(path, config=_CONFIG), load(manager, request)
        first = loaded.setdefault(name_of(request), Lora(path, stamp, settings))
        is_same = first.stamp == stamp == identity.stamp(path, config=_CONFIG) and first.settings == settings
        first.is_mixed |= not is_same
        return adapter

    WorkerLoRAManager._load_adapter = load_and_note
