"""Has vLLM name each picture or sound by its contents, or else in a way that no other engine does.

vLLM takes a client's ``uuid`` for the hash. That is a name within one engine, and ours would carry it to all.
The names are mended where they are made, so that vLLM's own caches agree with ours.
"""

import os
import threading
from collections import OrderedDict
from functools import cache
from typing import Any

from vllm import envs
from vllm.logger import init_logger

from tensorkeel.engines import identity
from tensorkeel.engines.vllm.releases import Call, replace

_REMEMBERED = 1 << 16
# The scheduler's process inherits this from the server's.
_VARIABLE = "TENSORKEEL_NAMES_MEDIA"

logger = init_logger("vllm.tensorkeel")


class _Names:
    """What one server's names stand for. It forgets those that were used least recently."""

    def __init__(self) -> None:
        self._known: OrderedDict[object, str] = OrderedDict()
        self._lock, self._secret = threading.Lock(), os.urandom(16).hex()

    def note(self, name: object, meaning: str) -> str:
        with self._lock:
            self._known[name] = meaning
            self._known.move_to_end(name)
            if len(self._known) > _REMEMBERED:
                self._known.popitem(last=False)
        return meaning

    def meaning_of(self, name: object) -> str:
        # Servers that were forked have the same secret.
        return self.note(name, self._known.get(name) or identity.digest([self._secret, os.getpid(), name]))


def are_named_by_contents(config: Any) -> bool:
    """Whether this engine's requests have passed through what `install` wraps."""
    if _VARIABLE in os.environ and not (envs.VLLM_USE_RUST_FRONTEND or config.ec_transfer_config):
        return True
    logger.warning_once(
        "tensorkeel: clients may name their pictures here, so requests with one share nothing"
    )
    return False


@cache
def install() -> None:
    """Call it in the server's process."""
    from vllm.multimodal.hasher import MultiModalHasher
    from vllm.renderers.base import BaseRenderer
    from vllm.renderers.hf import HfRenderer
    from vllm.v1.engine.input_processor import InputProcessor

    uuids, hashes = _Names(), _Names()

    def name_of(model: Any, modality: str, uuid: str, item: object) -> str:
        # A client may send only the name of what it has sent before.
        if item is None:
            return uuids.meaning_of((model.model, modality, uuid))
        algorithm = model.multimodal_config.mm_hasher_algorithm
        found = MultiModalHasher.hash_kwargs(algorithm, model_id=model.model, **{modality: item})
        return uuids.note((model.model, modality, uuid), found)

    def replace_uuids(
        take_uuids: Call, renderer: Any, data: Any, items: Any, given: Any, request_id: str
    ) -> Any:
        taken = take_uuids(renderer, data, items, given, request_id)
        if not _is_ours_to_name(renderer.config):
            return taken
        taken = {modality: list(names) for modality, names in taken.items()}
        for modality, names in given.items():
            for index, uuid in enumerate(names):
                if uuid is not None:
                    item = items[modality].get_item_for_hash(index) if modality in items else None
                    taken[modality][index] = name_of(renderer.model_config, modality, uuid, item)
        return taken

    def process_and_note(process: Call, *arguments: Any, **options: Any) -> Any:
        inputs = process(*arguments, **options)
        for names in inputs["mm_hashes"].values():
            for name in names:
                hashes.note(name, name)
        return inputs

    def add_and_note(
        add_embeddings: Call, renderer: Any, engine_input: Any, *arguments: Any, **options: Any
    ) -> None:
        add_embeddings(renderer, engine_input, *arguments, **options)
        for name in engine_input["mm_hashes"]["prompt_embeds"]:
            hashes.note(name, name)

    def identify_if_noted(identify: Call, processor: Any, name: str, lora: Any) -> Any:
        # A client may also send what it has processed and hashed itself.
        is_ours = _is_ours_to_name(processor.vllm_config)
        return identify(processor, hashes.meaning_of(name) if is_ours else name, lora)

    replace(BaseRenderer, "_process_mm_uuids", replace_uuids)
    replace(BaseRenderer, "_process_multimodal", process_and_note)
    replace(HfRenderer, "_apply_prompt_embeds_to_engine_input", add_and_note)
    replace(InputProcessor, "_get_mm_identifier", identify_if_noted)
    os.environ[_VARIABLE] = "1"


def _is_ours_to_name(config: Any) -> bool:
    """Engines that pass on the encoder's outputs find them by the client's names."""
    return bool(config.kv_transfer_config) and not config.ec_transfer_config
