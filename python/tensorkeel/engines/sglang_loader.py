"""Gives SGLang's default loader the node's tensors, where the model's folder is a checkout."""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
from sglang.srt.model_loader.weight_utils import maybe_add_mtp_safetensors

import tensorkeel as tk
from tensorkeel.engines.checkout import mirror, open_weights
from tensorkeel.engines.provenance import noting
from tensorkeel.engines.tensors import private_tensors


def weights_of(loader: Any, source: Any) -> Iterator[tuple[str, torch.Tensor]]:
    """What ``loader`` would read from the folder that was published."""
    tensors, draft = _tensors(loader, source), loader.load_config.draft_model_idx
    if draft is None:
        yield from ((source.prefix + name, tensor) for name, tensor in tensors)
    else:
        yield from loader._filter_mtp_weights(tensors, source.prefix, draft)


def _tensors(loader: Any, source: Any) -> Iterator[tuple[str, torch.Tensor]]:
    folder = Path(source.model_or_path)
    with open_weights(tk.connect(lightly=True), folder) as weights:
        with mirror(folder, weights) as scratch:
            try:
                shards = [os.path.relpath(file, scratch) for file in _files(loader, source, scratch)]
            except RuntimeError as error:
                why = str(error).replace(scratch, str(folder))
                raise ValueError(f"tensorkeel cannot load safetensors of {weights.version}: {why}") from None
        yield from noting(folder, private_tensors(weights, shards))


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
