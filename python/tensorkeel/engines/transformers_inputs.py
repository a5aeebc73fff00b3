"""What a transformers model was given for a cache.

A key covers only tokens. So it may name a block only if the model computed that from those tokens alone, each
at its position. `generate` does otherwise for many of its options, so the model's calls are watched.
"""

import inspect
import logging
import math
import re
from collections.abc import Mapping, Sequence
from typing import Any

import torch
import transformers

from tensorkeel.engines.transformers_changes import Changes

# Arguments that are checked one by one, or that leave keys and values as they are.
_KNOWN_ARGUMENTS = frozenset(
    {"input_ids", "attention_mask", "position_ids", "cache_position", "past_key_values", "use_cache"}
    | {"labels", "logits_to_keep", "num_logits_to_keep", "return_dict"}
    | {"output_attentions", "output_hidden_states", "output_router_logits"}
)
_PLACEHOLDER = re.compile(r"(image|img|video|audio)(_context)?_token_(id|index)")
_NOISE = re.compile(r"p|.*dropout.*|.*jitter_noise|layerdrop")
_ATTRIBUTE = "_tensorkeel_inputs"
PROBED = 4
# A look at the weights costs about as much as a token of a small model.
_TOKENS_PER_LOOK = 16


class Rules:
    """When tokens decide one model's keys and values. It has the model report its calls to `Inputs`."""

    def __init__(self, model: Any) -> None:
        # Wrappers, such as PEFT's, leave `generate` to the model within.
        inner = next((one for one in model.modules() if isinstance(one, transformers.PreTrainedModel)), model)
        self.model, self.config = inner, inner.config
        self.placeholders = _placeholders(inner.config.to_dict())
        """The tokens that stand for a picture or a sound, whichever it is."""
        self.max_tokens = _max_tokens(inner.config.get_text_config(decoder=True)) if _is_causal(inner) else 0
        """Beyond this length the keys of each token depend on those that follow."""
        self._tuned = [one for one in model.modules() if hasattr(one, "adapter_layer_names")]
        self.adapters = self._adapters()
        """Which of PEFT's adapters apply, and how strongly. The parameters do not tell."""
        self.autocast = self._autocast()
        self._noisy = [one for one in model.modules() if _is_noisy(one)]
        self._shifting = [one for one in model.modules() if hasattr(one, "rope_deltas")]
        self.attention = self._attention()
        """Not all of its implementations compute the same: only some cap Gemma 2's logits."""
        named = inspect.signature(inner.forward).parameters
        names_positions = "position_ids" in named
        passed = self._passed_positions() if names_positions else None
        self.takes_positions = passed is not None
        """Whether `generate` gives it `position_ids`."""
        # Without a mask, `generate` takes the whole prompt for new tokens, and numbers them behind the cache.
        self._repeats_prompts = self.takes_positions and "attention_mask" not in named
        if self._repeats_prompts:
            logging.getLogger("tensorkeel").warning(
                "tensorkeel: this model does not use the shared cache, since its forward does not name "
                "attention_mask"
            )
        self.moves_positions = passed is not None and not _counts(passed, PROBED, 2 * PROBED)
        """Whether those are not the tokens' indices. PaliGemma's begin at 1."""
        self.counts_otherwise = names_positions and self._counts_otherwise()
        """Whether a call with them and one without put their tokens in different places."""
        self.probe(cache := transformers.DynamicCache(config=inner.config), use_cache=False)
        self.needs_use_cache = not cache.get_seq_length()
        """Whether it overlooks the cache that it is given under `use_cache=False`, as Whisper does."""
        self._unshared = set(self.placeholders)
        if self.counts_otherwise and not self.takes_positions:
            # Kosmos skips padding when it counts the tokens of a call, but not those of its cache.
            self._unshared.add(getattr(inner.config.get_text_config(decoder=True), "pad_token_id", -1))
        if _before not in inner._forward_pre_hooks.values():
            inner.register_forward_pre_hook(_before, with_kwargs=True)
            inner.register_forward_hook(_after, with_kwargs=True)
            inner.base_model.register_forward_pre_hook(_before_base, with_kwargs=True)
        self.changes = Changes(inner, rescales=self.max_tokens < math.inf)

    def may_share(self, tokens: Sequence[int], start: int = 0) -> bool:
        """Whether keys can name what is computed now for ``tokens``, which follow ``start`` others."""
        return (
            start + len(tokens) <= self.max_tokens
            and not self._repeats_prompts
            and (not self._unshared or self._unshared.isdisjoint(map(int, tokens)))
            and self.has_same_adapters()
            and self._autocast() == self.autocast
            and self._attention() == self.attention
            and not any(one.training for one in self._noisy)
        )

    def has_same_adapters(self) -> bool:
        return self._adapters() == self.adapters

    def shifts_positions(self) -> bool:
        """Some models remember how far their last picture has moved the positions, whatever the cache."""
        return any(one.rope_deltas is not None and bool(one.rope_deltas.any()) for one in self._shifting)

    def forget_pictures(self) -> None:
        """As such a model does itself when it begins a prompt with an empty cache."""
        for one in self._shifting:
            one.rope_deltas = None

    def probe(self, cache: Any = None, **options: Any) -> Any:
        """Feeds a few tokens to a new cache, or to one that this has given."""
        self.forget_pictures()
        noisy = [one for one in self._noisy if one.training]
        for one in noisy:
            one.training = False
        try:
            with torch.no_grad():
                ids = torch.arange(PROBED, 2 * PROBED, device=self.model.device).unsqueeze(0)
                output = self.model(ids, past_key_values=cache, **{"use_cache": True} | options)
                return output.past_key_values
        finally:
            for one in noisy:
                one.training = True

    def __deepcopy__(self, memo: object) -> "Rules":
        return self  # A copy of a cache must not copy the model.

    def _adapters(self) -> list[str]:
        return [
            repr([getattr(one, name, None) for name in ("active_adapters", "disable_adapters", "scaling")])
            for one in self._tuned
        ] + [
            # PEFT passes a call's `adapter_names` to its layers by hooks.
            repr(names)
            for one in self._tuned
            for hook in one._forward_pre_hooks.values()
            if (names := getattr(hook, "keywords", {}).get("adapter_names"))
        ]

    def _passed_positions(self) -> Any:
        """What `generate` makes of the positions of a second probe."""
        ids = torch.arange(PROBED, 2 * PROBED, device=self.model.device).unsqueeze(0)
        if not (prepare := getattr(self.model, "prepare_inputs_for_generation", None)):
            return ids
        call = prepare(
            ids, past_key_values=self.probe(), position_ids=ids, use_cache=True, is_first_iteration=True
        )
        return call.get("position_ids")

    def _counts_otherwise(self) -> bool:
        positions = torch.arange(PROBED, 2 * PROBED, device=self.model.device).unsqueeze(0)
        caches = self.probe(self.probe()), self.probe(self.probe(), position_ids=positions)
        own, told = (
            next(one.keys.float() for one in cache.layers if getattr(one, "keys", None) is not None)
            for cache in caches
        )
        return bool((own - told).norm() > told.norm() / 100)

    def _attention(self) -> Any:
        return self.config.get_text_config(decoder=True)._attn_implementation

    def _autocast(self) -> Any:
        device = self.model.device.type
        is_on = torch.amp.is_autocast_available(device) and torch.is_autocast_enabled(device)
        return torch.get_autocast_dtype(device) if is_on else self.model.dtype


class Inputs:
    """The tokens from which the start of one cache is known to have been computed."""

    def __init__(self, rules: Rules, cache: Any, restored: Sequence[int]) -> None:
        self._rules, self._tokens = rules, list(map(int, restored))
        self._restored = self._count = len(self._tokens)
        self._under_way: list[int] = []
        setattr(cache, _ATTRIBUTE, self)

    def agreement(self, tokens: Sequence[int]) -> int:
        """How many of ``tokens`` the cache holds, as their keys promise."""
        pairs = enumerate(zip(self._tokens, map(int, tokens), strict=False))
        return next(
            (at for at, (ours, theirs) in pairs if ours != theirs), min(len(self._tokens), len(tokens))
        )

    def begin(self, model: Any, cache: Any, call: Mapping[str, Any]) -> None:
        """The model is about to extend ``cache``. Raises `ValueError` if what was restored does not fit."""
        ids, mask, start = call.get("input_ids"), call.get("attention_mask"), cache.get_seq_length()
        positions = [call[name] for name in ("position_ids", "cache_position") if call.get(name) is not None]
        self._under_way = []
        if start and self._begins_again(call, positions, start):
            self._empty(cache)
            start = 0
        self.rewind(start)
        others = [name for name, value in call.items() if self._is_foreign(name, value)]
        if model is not self._rules.model or not self._rules.has_same_adapters():
            others.append("another model or adapter")
        if doubt := _untraced_doubt(self, start, ids):
            others.append(doubt)
        if start and not positions and self._rules.shifts_positions():
            others.append("the positions of another prompt's picture")
        if self._rules.counts_otherwise and bool(positions) != self._rules.takes_positions:
            others.append(f"a call of this model {'with' if positions else 'without'} position_ids")
        if call.get("use_cache") is False and self._rules.needs_use_cache:
            others.append("use_cache=False in this model")
        if start and start == self._restored:
            if others:
                _refuse(others[0])
            if not _attends(mask, start):
                _refuse("an attention_mask that hides some of its tokens")
            if not all((one[..., 0] == start).all() for one in positions) and _attends(mask, start + 1):
                _refuse("positions that do not continue it")
        if others or ids is None or ids.shape[:-1] != (1,) or start != len(self._tokens):
            return
        tokens = ids[0].tolist()
        end = start + len(tokens)
        if (
            self._rules.may_share(tokens, start)
            and (mask is None or (_attends(mask, end) and mask.shape[1] == end))
            and all(_counts(one, start, end) for one in positions)
        ):
            self._under_way = tokens

    def rewind(self, length: int) -> None:
        """The cache holds only so many tokens now."""
        # This is traced within a compiled `forward`, where a look at the list would cost a graph per length.
        if length < self._count:
            del self._tokens[length:]
            self._count = length

    def end(self, cache: Any) -> None:
        """The call has succeeded."""
        if cache.get_seq_length() == len(self._tokens) + len(self._under_way):
            self._tokens += self._under_way
            self._count = len(self._tokens)
        self._under_way = []

    def _doubt(self, start: int, ids: Any) -> str | None:
        if start == self._restored or start % _TOKENS_PER_LOOK == 0 or ids is None or ids.shape[-1] > 1:
            self._rules.changes.look()
        return self._rules.changes.doubt()

    def _begins_again(self, call: Mapping[str, Any], positions: list[Any], start: int) -> bool:
        """Some options of `generate` feed the whole prompt again, whatever the cache holds."""
        if positions:
            return not any(one[..., 0].any() for one in positions) and _attends(
                call.get("attention_mask"), start
            )
        if self._rules.takes_positions or (ids := call.get("input_ids")) is None:
            return False
        # A turn restores so much that the prompt does not go on with its first token.
        is_first = start == self._restored
        is_step = call.get("use_cache") is False and ids.shape[-1] == start + 1
        pairs = zip(self._tokens, ids[0].tolist(), strict=False)
        return (is_first or is_step) and all(ours == theirs for ours, theirs in pairs)

    def _is_foreign(self, name: str, value: Any) -> bool:
        if name in _KNOWN_ARGUMENTS:
            return False
        if name == "is_causal":
            return value is False
        if not isinstance(value, torch.Tensor):
            return bool(value)
        # A model for pictures marks text with zeros. Another may have an embedding for each type.
        return not (name.endswith("token_type_ids") and self._rules.placeholders and not value.any())

    def _empty(self, cache: Any) -> None:
        is_recording = any(getattr(layer, "record_past", False) for layer in cache.layers)
        cache.layers = transformers.DynamicCache(config=self._rules.config).layers
        if is_recording:
            cache.activate_past_recording()
        self._restored = 0


_untraced_doubt = torch.compiler.disable(Inputs._doubt)


def _before(model: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
    call = _by_name(model, arguments, options)
    if inputs := getattr(cache := call.get("past_key_values"), _ATTRIBUTE, None):
        inputs.begin(model, cache, call)


def _before_base(model: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
    """It may be called by itself, and then overwrites what was cropped."""
    cache: Any = _by_name(model, arguments, options).get("past_key_values")
    if inputs := getattr(cache, _ATTRIBUTE, None):
        inputs.rewind(cache.get_seq_length())


def _after(model: Any, arguments: tuple[Any, ...], options: dict[str, Any], output: Any) -> None:
    cache = _by_name(model, arguments, options).get("past_key_values")
    if inputs := getattr(cache, _ATTRIBUTE, None):
        inputs.end(cache)


def _by_name(model: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> dict[str, Any]:
    names = inspect.signature(model.forward).parameters if arguments else ()
    return dict(zip(names, arguments, strict=False)) | options


def _attends(mask: Any, tokens: int) -> bool:
    """Whether the mask is known to hide none of the first ``tokens``."""
    return mask is None or (
        isinstance(mask, torch.Tensor) and mask.dim() == 2 and bool(mask[:, :tokens].all())
    )


def _counts(positions: torch.Tensor, start: int, end: int) -> bool:
    expected = torch.arange(start, end, device=positions.device)
    return positions.shape[-1] == len(expected) and bool((positions == expected).all())


def _placeholders(config: Mapping[str, Any]) -> set[int]:
    found = {
        value
        for name, value in config.items()
        if isinstance(value, int) and _PLACEHOLDER.fullmatch(str(name))
    }
    return found.union(*(_placeholders(value) for value in config.values() if isinstance(value, dict)))


def _is_noisy(module: Any) -> bool:
    """Whether it draws random numbers while it is being trained."""
    return any(
        isinstance(value, float) and value > 0 and _NOISE.fullmatch(name)
        for name, value in vars(module).items()
    )


def _is_causal(model: Any) -> bool:
    """A decoder is made into an encoder by clearing this flag of its layers."""
    layers = [one for name, one in model.get_decoder().named_modules() if name.endswith(".self_attn")]
    return all(getattr(one, "is_causal", True) for one in layers if vars(one).get("layer_idx") is not None)


def _max_tokens(config: Any) -> float:
    both_ways = getattr(config, "use_bidirectional_attention", None) in (True, "all")
    if both_ways or not getattr(config, "is_causal", True):
        return 0
    rope, limit = getattr(config, "rope_parameters", None) or {}, math.inf
    # It may have one entry for each type of layer.
    for one in [rope, *(value for value in rope.values() if isinstance(value, dict))]:
        kind = str(one.get("rope_type"))
        if kind == "longrope":
            limit = min(limit, one.get("original_max_position_embeddings") or config.max_position_embeddings)
        elif "dynamic" in kind:
            # At the very limit, it keeps the frequencies of the longest sequence before.
            limit = min(limit, config.max_position_embeddings - 1)
    return limit


def _refuse(what: str) -> None:
    raise ValueError(
        f"tensorkeel cannot use a restored cache with {what}: it was computed from the tokens alone. "
        "Leave out past_key_values for this call."
    )
