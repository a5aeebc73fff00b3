"""transformers: load a model from the layer, and keep a conversation's cache in a session."""

import hashlib
import inspect
import logging
import re
import threading
from array import array
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from typing import Any, NoReturn

import torch
from transformers import cache_utils
from transformers.cache_utils import (
    DynamicCache,
    DynamicLayer,
    DynamicSlidingWindowLayer,
    LinearAttentionLayer,
)

import tensorkeel as tk
from tensorkeel.engines import identity, tenants
from tensorkeel.engines.checkpoints import nearest
from tensorkeel.engines.context import Context
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.pages import copy_blocks
from tensorkeel.engines.transformers_changes import modules_of
from tensorkeel.engines.transformers_inputs import PROBED, Inputs, Rules
from tensorkeel.engines.transformers_loader import load

__all__ = ["Sessions", "Turn", "load"]

# Not their other subclasses, which hold more than we would store.
_KNOWN_LAYERS = (
    DynamicLayer,
    DynamicSlidingWindowLayer,
    LinearAttentionLayer,
    cache_utils.LinearAttentionAndFullAttentionLayer,
    cache_utils.LinearAttentionAndSlidingWindowAttentionLayer,
)
# The compiler's stance is the whole process's, so two threads could restore it in the wrong order.
_STANCE = threading.RLock()


class Sessions:
    """The conversations of one model, one sequence at a time.

    The namespace covers the parameters as they are now, which takes a second for each few gigabytes, unless
    ``weights`` names them. While they differ from that, nothing is restored or saved.
    A model with a class from outside the libraries shares only with those of the same ``label``. By giving
    one, you vouch that they compute the same from the same parameters and settings.
    """

    # `weights` names the weights, and so saves hashing them. Off because a name that outlives its contents
    # gives stale blocks (journal/engine-adapters.md). Set it if hashing the parameters takes too long, and
    # change it with the weights. The gain was not measured.
    def __init__(
        self,
        model: Any,
        layer: Layer,
        *,
        block_tokens: int = 32,
        weights: str | None = None,
        label: str | None = None,
    ) -> None:
        self.model, self.layer, self.block_tokens = model, layer, block_tokens
        head = model.get_output_embeddings()  # It comes after all keys.
        if any(_rounds_by_the_call(one) for one in model.modules() if one is not head):
            _refuse("it is quantized dynamically, so each token's keys depend on the others of its call")
        tunings = [it for one in model.modules() for it in vars(one).get("peft_config", {}).values()]
        if any(getattr(it, "alora_invocation_tokens", None) for it in tunings):
            _refuse("it has an activated LoRA, so each token's keys depend on the tokens after it")
        with torch.no_grad(), _uncompiled():
            sample = model(torch.zeros((1, 1), dtype=torch.long, device=model.device), use_cache=True)
        cache: Any = getattr(sample, "past_key_values", None)
        if type(cache) is not DynamicCache:
            _refuse("it does not keep its cache in a DynamicCache")
        if unknown := {type(one).__name__ for one in cache.layers if type(one) not in _KNOWN_LAYERS}:
            _refuse(f"it has layers of the kind {min(unknown)}")
        if not (layers := _full_layers(cache)):
            _refuse("it has no layer with full attention")
        if any(one.keys is None for one in cache.layers if isinstance(one, DynamicLayer)):
            _refuse("it has layers that keep nothing for text, such as those that attend to a picture")
        with _trial(), _uncompiled():
            self.sample_cache, self.rules = cache, Rules(model)
            held = self.rules.probe(self.rules.probe()).get_seq_length()
            forgets_states = _forgets_states(self.rules)
        if held != 2 * PROBED or cache.get_seq_length() != 1:
            _refuse("its cache does not have one entry for each token")
        if self.rules.moves_positions:
            _refuse("its positions do not count its tokens from 0")
        self.is_hybrid = bool(_checkpoint_of(cache))
        if self.is_hybrid and not self.rules.takes_positions:
            _refuse("it is a hybrid that takes no position_ids")
        if forgets_states:
            _refuse("it forgets its recurrent states when it is given several tokens at once")
        # One token's keys and values, [1, heads, 1, width], layer after layer.
        self.samples = [tensor for one in layers for tensor in (one.keys, one.values)]
        self.sizes = [tensor.nbytes * block_tokens for tensor in self.samples]
        layout = {
            "model": identity.model_settings(model.config.to_dict()),
            "adapters": self.rules.adapters,
            "autocast": self.rules.autocast,
            "attention": self.rules.attention,
            "code": modules_of(self.rules.model),
            "buffers": _hash_buffers(model),
            "cache": [[tensor.shape, tensor.dtype] for tensor in self.samples + _checkpoint_of(cache)],
        }
        foreign = identity.foreign(map(type, model.modules()))
        self.is_named = bool(label or not foreign)
        if not self.is_named:
            logging.getLogger("tensorkeel").warning(
                "tensorkeel: this model has the class %s, so it shares nothing without a label",
                foreign,
            )
        self.namespace = identity.namespace(
            "transformers",
            weights or _hash_parameters(model),
            dtype=model.dtype,
            block_tokens=block_tokens,
            rank="0",
            layout=layout | identity.present(label=label),
            model=model.config.name_or_path,
        )

    def restore(self, session: str | None, tokens: Sequence[int], *, tenant: str | None = None) -> "Turn":
        """Begins a turn whose whole prompt is ``tokens``, with as much of its cache as can be had.

        Without a ``session``, its blocks are shared by their keys alone. With a hybrid model, this also
        computes the prompt up to the end of its last whole block, to take a checkpoint there.
        A prompt whose tokens do not decide its cache, such as one with a picture, is not restored or saved.
        """
        if tenant is not None and tenants.in_salt(f"tenant:{tenant}") != tenant:
            raise ValueError(f"no tenant can be called {tenant!r}")
        return Turn(self, session, tokens, tenant)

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

    def __init__(
        self, sessions: Sessions, session: str | None, tokens: Sequence[int], tenant: str | None = None
    ) -> None:
        self._sessions = sessions
        changes = sessions.rules.changes
        changes.look()
        self._changes_seen = changes.count
        self._is_shared = sessions.is_named and not changes.doubt() and sessions.rules.may_share(tokens)
        if self._is_shared:
            sessions.rules.forget_pictures()
        else:
            session, tokens = None, []
        self._context = Context(
            sessions.layer, tenants.namespace_of(tenant, sessions.namespace), sum(sessions.sizes), session
        )
        # The last token is always computed, for its logits.
        self._keys = _keys(tokens[:-1], sessions.block_tokens)
        self.cache = DynamicCache(config=sessions.model.config)
        rows = sessions.rows(len(self._keys))
        blocks: list[tk.Block] = []
        count = 0
        for batch in self._context.stream(self._keys):
            if count == len(blocks):
                count += copy_blocks(batch.blocks, rows[count : count + len(batch.blocks)])
            blocks += batch.blocks
        self._context.lose(count)
        if rows.is_cuda:
            torch.cuda.current_stream(rows.device).synchronize()  # The blocks are let go of below.
        count = self._restore_checkpoint(count) if sessions.is_hybrid else count
        # Without positions, only the next token tells a prompt that goes on from one that is fed again.
        while (
            count
            and not sessions.rules.takes_positions
            and tokens[count * sessions.block_tokens] == tokens[0]
        ):
            count -= 1
        self.cached_tokens = count * sessions.block_tokens
        if count:
            tensors = (
                column.flatten(1, 2).unsqueeze(0).to(like.device)
                for column, like in zip(sessions.columns(rows[:count]), sessions.samples, strict=True)
            )
            for layer in _full_layers(self.cache):
                layer.update(next(tensors), next(tensors))
        self._checkpoint = self._take_checkpoint(tokens) if sessions.is_hybrid else []
        if self._checkpoint:
            # Its own `forward` may have changed the model, and `generate` would then refuse the cache.
            changes.look()
            if changes.doubt():
                self._is_shared, self.cached_tokens = False, 0
                self.cache = DynamicCache(config=sessions.model.config)
        self._inputs = Inputs(sessions.rules, self.cache, tokens[: self.cache.get_seq_length()])

    def save(self, tokens: Sequence[int]) -> bool:
        """Appends the new whole blocks. ``tokens`` are the prompt and what was generated from it.

        False if the layer failed, or the session has been restored again since. Nothing is lost but time.
        False too if the model was given anything but those tokens, in their order: only what came before
        that is saved.
        """
        size, held = self._sessions.block_tokens, self.cache.get_seq_length()
        keys = _keys(tokens, size)
        tensors = [tensor for layer in _full_layers(self.cache) for tensor in (layer.keys, layer.values)]
        if keys[: len(self._keys)] != self._keys or (held and any(len(tensor) != 1 for tensor in tensors)):
            raise ValueError("the cache must hold one sequence, which continues the prompt")
        whole = min(len(keys), held // size)
        sound = min(whole, self._inputs.agreement(tokens) // size)
        if not self._is_shared or sound < len(self._keys):
            return False
        changes = self._sessions.rules.changes
        changes.look()
        if changes.doubt() or changes.count != self._changes_seen:
            return False
        # Nobody can resume from a block after a hybrid's checkpoint.
        keys = self._keys if self._sessions.is_hybrid else keys[:sound]
        return self._save_blocks(keys, tensors) and self._save_checkpoint() and sound == whole

    def _save_blocks(self, keys: list[bytes], tensors: list[torch.Tensor]) -> bool:
        first, size = self._context.stored, self._sessions.block_tokens
        if first >= len(keys):
            self._context.adopt()
            return True
        rows = self._sessions.rows(len(keys) - first)
        for column, tensor in zip(self._sessions.columns(rows), tensors, strict=True):
            column.copy_(tensor.detach()[0, :, first * size : len(keys) * size].unflatten(1, (-1, size)))
        return self._context.save(first, keys[first:], list(rows.cpu().numpy()))

    def _restore_checkpoint(self, blocks: int) -> int:
        """Gives the cache the last checkpoint within so many blocks, and says after how many that is."""
        sessions, layer = self._sessions, self._sessions.layer

        def find(count: int) -> list[tk.Block] | None:
            keys = self._checkpoint_keys(count)
            sound = tk.checked(self._context.checkpoint(count, keys, may_be_state=count == blocks) or ())
            return sound if len(sound) == len(keys) else None

        count, found = nearest(blocks, layer.timeout, find)
        if found:
            _put_checkpoint(self.cache, sessions.sample_cache, found, count * sessions.block_tokens)
        return count

    def _take_checkpoint(self, tokens: Sequence[int]) -> list[Any]:
        """A window moves on and a state changes in place, so they are copied while they are at a boundary."""
        model = self._sessions.rules.model  # The one that `generate` calls.
        if not len(new := tokens[self.cached_tokens : len(self._keys) * self._sessions.block_tokens]):
            # What was restored may be the state of another session, and end with that.
            return self._copy_checkpoint() if self._keys and self._context.session else []
        names_logits = "logits_to_keep" in inspect.signature(model.forward).parameters
        options = {"use_cache": True} | ({"logits_to_keep": 1} if names_logits else {})
        is_compiled = hasattr(model.forward, "_torchdynamo_orig_callable") or model._compiled_call_impl
        with torch.no_grad(), _uncompiled() if is_compiled else nullcontext():
            new_ids = torch.as_tensor(new, device=model.device).unsqueeze(0)
            # As `generate` does, since some models count from 0 whatever their cache holds.
            positions = torch.arange(len(new), device=model.device).unsqueeze(0) + self.cached_tokens
            model(input_ids=new_ids, position_ids=positions, past_key_values=self.cache, **options)
        return self._copy_checkpoint()

    def _copy_checkpoint(self) -> list[Any]:
        return [_as_bytes(tensor).clone().numpy() for tensor in _checkpoint_of(self.cache)]

    def _save_checkpoint(self) -> bool:
        if not self._checkpoint:
            return True
        end = len(self._keys)
        return self._context.save_checkpoint(
            end, self._checkpoint_keys(end), self._checkpoint, is_latest=True
        )

    def _checkpoint_keys(self, blocks: int) -> list[bytes]:
        tensors = len(_checkpoint_of(self._sessions.sample_cache))
        return [b"%s/%d" % (self._keys[blocks - 1], index) for index in range(tensors)]


def _full_layers(cache: DynamicCache) -> list[Any]:
    return [layer for layer in cache.layers if isinstance(layer, DynamicLayer) and not layer.is_sliding]


def _checkpoint_of(cache: DynamicCache) -> list[torch.Tensor]:
    """All that the cache holds besides the keys and values of full attention."""
    tensors = []
    for layer in cache.layers:
        if isinstance(layer, DynamicSlidingWindowLayer):
            tensors += [layer.keys, layer.values]
        if isinstance(layer, LinearAttentionLayer):
            tensors += [*layer.conv_states.values(), *layer.recurrent_states.values()]
    return [tensor for tensor in tensors if tensor is not None]


def _rounds_by_the_call(module: Any) -> bool:
    """As the layers of `quantize_dynamic`, which take their scale from all tokens that they are given."""
    is_dynamic = re.match(r"torch\.ao\..*\.dynamic\.", type(module).__module__)
    return bool(is_dynamic) and getattr(getattr(module, "_packed_params", None), "dtype", None) == torch.qint8


@contextmanager
def _trial() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise ValueError(
            f"tensorkeel cannot share this model's cache: it failed to continue a trial cache: {error!r}."
        ) from error


@contextmanager
def _uncompiled() -> Iterator[None]:
    """Dynamo allows a function eight graphs, and the trials would take five. Stances came with torch 2.6."""
    with _STANCE, getattr(torch.compiler, "set_stance", nullcontext)("force_eager"):
        yield


def _forgets_states(rules: Rules) -> bool:
    """A turn feeds several tokens onto a checkpoint, which Mamba-1's layers take for the start of a prompt.

    A NaN outlasts any decay and any rounding, so a state that loses one was not read.
    """

    def states(cache: DynamicCache) -> list[torch.Tensor]:
        layers = [layer for layer in cache.layers if isinstance(layer, LinearAttentionLayer)]
        return [state for layer in layers for state in layer.recurrent_states.values() if state is not None]

    if not (before := states(cache := rules.probe())):
        return False
    for state in before:
        state.fill_(torch.nan)
    return not all(state.isnan().any() for state in states(rules.probe(cache)))


def _put_checkpoint(cache: DynamicCache, sample: DynamicCache, blocks: list[tk.Block], tokens: int) -> None:
    """The reverse, for an empty cache."""
    tensors = (
        torch.from_dlpack(block).clone().view(like.dtype).to(like.device)
        for block, like in zip(blocks, _checkpoint_of(sample), strict=True)
    )
    for layer, like in zip(cache.layers, sample.layers, strict=True):
        if isinstance(layer, DynamicSlidingWindowLayer):
            shapes = [(*one.shape[:2], -1, one.shape[3]) for one in (like.keys, like.values)]
            layer.update(*[next(tensors).view(shape) for shape in shapes])
            layer.cumulative_length = tokens
        if isinstance(layer, LinearAttentionLayer):
            for update, states in [
                (layer.update_conv_state, like.conv_states),
                (layer.update_recurrent_state, like.recurrent_states),
            ]:
                for index, state in states.items():
                    if state is not None:
                        update(next(tensors).view(state.shape), index)


def _refuse(reason: str) -> NoReturn:
    raise ValueError(f"tensorkeel cannot share this model's cache: {reason}.")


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


def _hash_buffers(model: Any) -> str:
    """Those that are not saved, such as the rotary frequencies, which ``model.to(dtype)`` rounds.

    Each process computes them, and two processors may differ in the last bit. So the last eight are left out.
    """
    saved, hashes = model.state_dict().keys(), {}
    for name, buffer in model.named_buffers(remove_duplicate=False):
        if name not in saved and buffer.is_floating_point() and not buffer.is_meta:
            rounded = (buffer.detach().cpu().float().view(torch.int32) + 128) >> 8
            digest = hashlib.sha256(_as_bytes(rounded).numpy()).hexdigest()
            hashes[name.replace("_orig_mod.", "")] = [buffer.dtype, digest]  # `torch.compile` adds that.
    return identity.digest(hashes)
