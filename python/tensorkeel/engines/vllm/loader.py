"""``--load-format tensorkeel``: weights from the node's memory, for a model folder that is a checkout."""

import time
from collections import deque
from collections.abc import Iterator
from functools import partial
from pathlib import PurePosixPath
from typing import Any

import torch
from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
from vllm.model_executor.model_loader.ep_weight_filter import should_skip_weight
from vllm.model_executor.model_loader.weight_utils import _natural_sort_key

import tensorkeel as tk
from tensorkeel.engines.checkout import indexed_shards, open_weights, tensor_entries
from tensorkeel.engines.provenance import noting
from tensorkeel.engines.tensors import detach_kept, emptying, private_tensors
from tensorkeel.engines.vllm import refusals, reloads


class TensorkeelLoader(DefaultModelLoader):
    """vLLM's own loader, with its checks for missing tensors, and another source."""

    _config_format = "auto"
    _is_first_load = False

    def create_model(self, *arguments: Any, **options: Any) -> Any:
        model = super().create_model(*arguments, **options)
        reloads.before_first_load(model)
        refusals.install()
        return model

    def load_weights(self, model: Any, model_config: Any) -> None:
        self._config_format, self._is_first_load = model_config.config_format, True
        super().load_weights(model, model_config)
        detach_kept()

    def get_all_weights(self, model_config: Any, model: Any) -> Iterator[tuple[str, torch.Tensor]]:
        """A reload empties the model once this returns, so by then it is done with the node."""
        tensors: Iterator[tuple[str, torch.Tensor]] = super().get_all_weights(model_config, model)
        if self._is_first_load:
            return tensors
        with refusals.of_all_ranks():
            return emptying(deque(tensors))

    def download_model(self, model_config: Any) -> None:
        with open_weights(tk.connect(lightly=True), model_config.model) as weights:
            weights.wait()

    def _get_weights_iterator(self, source: Any) -> Iterator[tuple[str, torch.Tensor]]:
        self.counter_before_loading_weights = time.perf_counter()
        with open_weights(tk.connect(lightly=True), source.model_or_path) as weights:
            shards = sorted(_shards_of(weights, source, self._config_format), key=_natural_sort_key)
            shards = [shard for shard in shards if _is_used(weights, shard, source)] or shards
            is_skipped = partial(should_skip_weight, local_expert_ids=self.local_expert_ids)
            for name, tensor in noting(source.model_or_path, private_tensors(weights, shards, is_skipped)):
                yield source.prefix + name, tensor


def _is_used(weights: tk.Weights, shard: str, source: Any) -> bool:
    if source.is_unused_weight is None or not shard.endswith(".safetensors"):
        return True
    return not all(map(source.is_unused_weight, tensor_entries(weights.shards[shard])[0]))


def _shards_of(weights: tk.Weights, source: Any, config_format: str) -> list[str]:
    """Those that vLLM would read from the folder."""
    folder = PurePosixPath(source.subfolder or "")

    def matching(pattern: str) -> list[str]:
        whole = PurePosixPath("/") / folder / pattern
        shards = [name for name in weights.shards if PurePosixPath("/", name).match(str(whole))]
        return [name for name in shards if not PurePosixPath(name).name.startswith(".")]

    if source.allow_patterns_overrides is not None:
        return next(filter(None, map(matching, source.allow_patterns_overrides)), [])
    # Mistral's folders may have the model twice. The tensors must fit the configuration that vLLM has read.
    mistrals = matching("consolidated*.safetensors")
    if not (mistrals and matching("params.json") and config_format != "hf"):
        if index := matching("model.safetensors.index.json"):
            return indexed_shards(weights, *index)
        if shards := [name for name in matching("*.safetensors") if name not in mistrals]:
            return shards
    index = matching("consolidated.safetensors.index.json")
    return indexed_shards(weights, *index) if index else mistrals
