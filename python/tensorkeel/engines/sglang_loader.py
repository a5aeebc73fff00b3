"""Gives SGLang's default loader the node's tensors, where the model's folder is a checkout."""

import os
from collections import deque
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any, cast

import torch
from sglang.srt.distributed.communication_op import control_request_all_gather_object
from sglang.srt.model_loader.weight_utils import maybe_add_mtp_safetensors
from transformers.conversion_mapping import get_checkpoint_conversion_mapping

import tensorkeel as tk
from tensorkeel.engines.checkout import mirror, open_weights
from tensorkeel.engines.provenance import noting
from tensorkeel.engines.sglang_filling import has_own_head
from tensorkeel.engines.tensors import emptying, failing_together, private_tensors

Tensors = Iterator[tuple[str, torch.Tensor]]
_Shapes = set[tuple[str, torch.Size]]

_STACKING = [("MergeModulelist", 0), ("Concatenate", 1)]

on_all_ranks = partial(failing_together, control_request_all_gather_object)


class _WayBack:
    """A gap in a version shows only once the model is half written. SGLang then loads the former again."""

    def __init__(self) -> None:
        self._served: tuple[str, _Shapes] | None = None
        self._read: tuple[str, _Shapes] | None = None

    def check(self, folder: str, tensors: Tensors, config: Any) -> None:
        """Refuses tensors that may have a gap, if the served version can no longer be loaded."""
        optional = ("inv_freq",) if has_own_head(config) else ("inv_freq", "lm_head.weight")
        shapes = {(name, it.shape) for name, it in unstacked(tensors, config) if not name.endswith(optional)}
        if self._served and self._served[0] != folder and (lacking := self._served[1] - shapes):
            try:
                open_weights(tk.connect(lightly=True), self._served[0]).release()
            except (tk.Error, ValueError) as error:
                raise ValueError(
                    f"tensorkeel cannot load {folder}: it lacks the served version's {min(lacking)[0]}, "
                    f"and there would be no way back ({error}). Restart the engine with it"
                ) from None
        self._read = folder, shapes

    def settle(self, is_loaded: bool) -> None:
        """After each load of the model, from whatever source."""
        self._served, self._read = self._read if is_loaded else self._served, None


way_back = _WayBack()


def weights_of(loader: Any, source: Any) -> Tensors:
    """What ``loader`` would read from the folder that was published.

    All that needs the node is done before it returns. After a later failure SGLang takes its model for half
    written, and ends unless it can load the earlier version again.
    """
    read = _tensors(loader, source)
    if source.model_config and not source.model_config.is_draft_model:
        way_back.check(source.model_or_path, iter(read), source.model_config)
    tensors = noting(source.model_or_path, emptying(read))
    if (draft := loader.load_config.draft_model_idx) is None:
        return ((source.prefix + name, tensor) for name, tensor in tensors)
    return cast(Tensors, loader._filter_mtp_weights(tensors, source.prefix, draft))


def unstacked(tensors: Tensors, config: Any) -> Tensors:
    """A ``state_dict`` stacks a layer's experts. SGLang knows them as ``save_pretrained`` parts them."""
    for name, tensor in tensors:
        if not (_is_plain_stack(name, tensor, config) and (names := _saved_names(name, config))):
            yield name, tensor
            continue
        for expert, whole in enumerate(tensor):
            yield from zip(
                (it.replace("*", str(expert)) for it in names), whole.chunk(len(names)), strict=True
            )


def _is_plain_stack(name: str, tensor: torch.Tensor, config: Any) -> bool:
    """Some releases have stacks that are quantized or transposed, and their models know those."""
    if config is None or ".experts." not in name or tensor.dim() != 3 or tensor.itemsize == 1:
        return False
    return bool(tensor.shape[1 if name.endswith("down_proj") else 2] == config.hidden_size)


def _saved_names(name: str, config: Any) -> list[str]:
    """With a star for the expert. There are none if saving does more than to divide it along its rows."""
    for rule in get_checkpoint_conversion_mapping(config.hf_config.model_type) or ():
        steps = [(type(it).__name__, getattr(it, "dim", None)) for it in getattr(rule, "operations", ())]
        if steps in (_STACKING[:1], _STACKING) and name.endswith(stack := rule.target_patterns[0]):
            return [name.removesuffix(stack) + part for part in rule.source_patterns]
    return []


def _tensors(loader: Any, source: Any) -> deque[tuple[str, torch.Tensor]]:
    folder = Path(source.model_or_path)
    with open_weights(tk.connect(lightly=True), folder) as weights:
        with mirror(folder, weights) as scratch:
            try:
                shards = [os.path.relpath(file, scratch) for file in _files(loader, source, scratch)]
            except RuntimeError as error:
                why = str(error).replace(scratch, str(folder))
                raise ValueError(f"tensorkeel cannot load safetensors of {weights.version}: {why}") from None
        return deque(private_tensors(weights, shards))


def _files(loader: Any, source: Any, folder: str) -> list[str]:
    """SGLang's own choice among the files of ``folder``."""
    index = source.safetensors_index_file
    _, files, are_safetensors = loader._prepare_weights(
        folder, None, False, source.allow_patterns_overrides, index
    )
    if are_safetensors and source.model_config is not None:
        config = source.model_config.hf_config
        files = maybe_add_mtp_safetensors(files, folder, "model.safetensors.index.json", config)
    return list(loader._select_safetensors_files(source, files) if are_safetensors else files)
