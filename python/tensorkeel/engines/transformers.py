"""transformers: load a model from the layer, and keep a conversation's cache in a session."""

import hashlib
from array import array
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import torch
import transformers
from transformers.cache_utils import DynamicCache, DynamicLayer

import tensorkeel as tk
from tensorkeel.engines import identity
from tensorkeel.engines.checkout import checkout, open_weights
from tensorkeel.engines.context import Context
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.pages import copy_blocks


def load(
    client: tk.Client, model: str, version: str = "latest", *, shared: bool = False, **options: Any
) -> Any:
    """A published model. ``options`` go to ``from_pretrained``, and ``name_or_path`` has its tokenizer.

    With ``shared``, parameters that need no conversion stay in the node's memory, one copy for all processes.
    That memory is read-only: changing such a parameter in place ends the process.
    """
    folder = checkout(client, model, version)
    config = transformers.AutoConfig.from_pretrained(folder)
    with open_weights(client, folder) as weights:
        state = {name: t.torch() if shared else t.torch().clone() for name, t in weights.tensors.items()}
    if (folder / "generation_config.json").exists():
        options.setdefault("generation_config", transformers.GenerationConfig.from_pretrained(folder))
    architecture = getattr(transformers, config.architectures[0])
    loaded = architecture.from_pretrained(None, config=config, state_dict=state, **options)
    loaded.name_or_path = str(folder)
    return loaded


class Sessions:
    """The conversations of one model with full attention, one sequence at a time.

    The namespace covers the parameters as they are now, which takes a second for each few gigabytes, unless
    ``weights`` names them. After changing them, make a new one.
    """

    def __init__(
        self, model: Any, layer: Layer, *, block_tokens: int = 32, weights: str | None = None
    ) -> None:
        self.model, self.layer, self.block_tokens = model, layer, block_tokens
        with torch.no_grad():
            sample = model(torch.zeros((1, 1), dtype=torch.long, device=model.device), use_cache=True)
        layers = sample.past_key_values.layers
        if any(type(one) is not DynamicLayer for one in layers):
            raise ValueError("only models whose every layer has full attention are supported")
        # One token's keys and values, [1, heads, 1, width], layer after layer.
        self.samples = [tensor for one in layers for tensor in (one.keys, one.values)]
        self.sizes = [tensor.nbytes * block_tokens for tensor in self.samples]
        layout = {
            "model": identity.model_settings(model.config.to_dict()),
            "cache": [[tensor.shape, tensor.dtype] for tensor in self.samples],
        }
        self.namespace = identity.namespace(
            "transformers",
            weights or _hash_parameters(model),
            dtype=model.dtype,
            block_tokens=block_tokens,
            rank="0",
            layout=layout,
        )

    def restore(self, session: str | None, tokens: Sequence[int]) -> "Turn":
        """Begins a turn whose whole prompt is ``tokens``, with as much of its cache as can be had.

        Without a ``session``, its blocks are shared by their keys alone.
        """
        return Turn(self, session, tokens)

    def rows(self, blocks: int) -> torch.Tensor:
        """Memory for so many blocks, on the model's first device."""
        return torch.empty((blocks, sum(self.sizes)), dtype=torch.uint8, device=self.model.device)

    def columns(self, rows: torch.Tensor) -> list[torch.Tensor]:
        """Views of the keys and of the values of each layer in ``rows``: [heads, blocks, tokens, width]."""
        return [
            column.view(like.dtype).unflatten(1, (like.shape[1], self.block_tokens, -1)).transpose(0, 1)
            for column, like in zip(rows.split(self.sizes, dim=1), self.samples, strict=True)
        ]


class Turn:
    """Pass ``cache`` to ``generate`` as ``past_key_values``, then call `save`."""

    def __init__(self, sessions: Sessions, session: str | None, tokens: Sequence[int]) -> None:
        self._sessions = sessions
        self._context = Context(sessions.layer, sessions.namespace, sum(sessions.sizes), session)
        # The last token is always computed, for its logits.
        self._keys = _keys(tokens[:-1], sessions.block_tokens)
        blocks = self._context.find(self._keys)
        self.cached_tokens = len(blocks) * sessions.block_tokens
        self.cache = DynamicCache(config=sessions.model.config)
        if blocks:
            rows = sessions.rows(len(blocks))
            copy_blocks(blocks, rows)
            if rows.is_cuda:
                torch.cuda.current_stream(rows.device).synchronize()  # The blocks are let go of below.
            tensors = [
                column.flatten(1, 2).unsqueeze(0).to(like.device)
                for column, like in zip(sessions.columns(rows), sessions.samples, strict=True)
            ]
            for index, (keys, values) in enumerate(zip(tensors[::2], tensors[1::2], strict=True)):
                self.cache.update(keys, values, index)

    def save(self, tokens: Sequence[int]) -> bool:
        """Appends the new whole blocks. ``tokens`` are the prompt and what was generated from it.

        False if the layer failed, or the session has been restored again since. Nothing is lost but time.
        """
        size = self._sessions.block_tokens
        keys = _keys(tokens[: self.cache.get_seq_length()], size)
        tensors = [tensor for layer in self.cache.layers for tensor in (layer.keys, layer.values)]
        if keys[: len(self._keys)] != self._keys or any(len(tensor) != 1 for tensor in tensors):
            raise ValueError("the cache must hold one sequence, which continues the prompt")
        first = self._context.stored
        if first >= len(keys):
            return True
        rows = self._sessions.rows(len(keys) - first)
        for column, tensor in zip(self._sessions.columns(rows), tensors, strict=True):
            column.copy_(tensor.detach()[0, :, first * size : len(keys) * size].unflatten(1, (-1, size)))
        return self._context.save(first, keys[first:], list(rows.cpu().numpy()))


def _keys(tokens: Sequence[int], block_tokens: int) -> list[bytes]:
    prefix, keys = hashlib.sha256(), []
    for end in range(block_tokens, len(tokens) + 1, block_tokens):
        prefix.update(array("q", map(int, tokens[end - block_tokens : end])))
        keys.append(prefix.digest())
    return keys


def _as_bytes(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach().cpu().contiguous().view(-1).view(torch.uint8)


def _hash_parameters(model: Any) -> str:
    state = model.state_dict()
    with ThreadPoolExecutor(8) as pool:
        hashes = pool.map(
            lambda tensor: hashlib.sha256(_as_bytes(tensor).numpy()).hexdigest(), state.values()
        )
        return identity.digest(dict(zip(state, hashes, strict=True)))
