"""vLLM's KV cache groups, and which of their pages a request needs to resume.

The group with full attention needs every block. A sliding window needs its last few, and Mamba or linear
attention its last state. Those pages, at one boundary between blocks, are a *checkpoint*.
"""

import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, NoReturn, Self, TypeVar

from vllm.v1.core.kv_cache_utils import resolve_kv_cache_block_sizes

from tensorkeel.engines.ranks import MAX_BLOCK_BYTES
from tensorkeel.engines.vllm import releases

T = TypeVar("T")

_CHECKPOINT_SUFFIX = re.compile(rb"/\d+/\d+\Z")


@dataclass(frozen=True)
class Groups:
    """Groups are known by their index in vLLM's configuration."""

    block_tokens: int
    full: int = 0
    reach: dict[int, int] = field(default_factory=dict)
    """For each other group, how many pages it has in a checkpoint."""
    tokens_after_a_hit: int = 1
    """With EAGLE or MTP, vLLM may resume further before the end of a prompt."""

    @classmethod
    def of(cls, config: Any, cache_config: Any) -> Self:
        """Raises `ValueError`, with the reason, for a model that we cannot serve."""
        block_tokens, hashed_tokens = resolve_kv_cache_block_sizes(cache_config, config)
        full, reach = [], {}
        for index, group in enumerate(cache_config.kv_cache_groups):
            if isinstance(pages := releases.reach_of(group), str):
                _refuse(f"it has layers of the kind {pages}", hybrid=True)
            if pages:
                reach[index] = pages
            else:
                full.append(index)
        if not full:
            _refuse("it has no layer with full attention")
        if len(full) > 1:
            _refuse("its layers with full attention are in several groups", hybrid=True)
        if reach:
            sizes = {releases.specs_of(group)[0].block_size for group in cache_config.kv_cache_groups}
            if sizes | {hashed_tokens} != {block_tokens}:
                _refuse("its groups of layers and their hashes differ in block size", hybrid=True)
            parallel = config.parallel_config
            if parallel.world_size != parallel.tensor_parallel_size:
                _refuse("it is a hybrid, with a pipeline or context parallelism", hybrid=True)
        after = releases.tokens_after_a_hit(config, block_tokens, bool(reach))
        return cls(block_tokens, full[0], reach, after)

    def last_checkpoint(self, prompt_tokens: int) -> int:
        """After how many blocks of a prompt vLLM keeps the checkpoint for its next turn."""
        return max(0, prompt_tokens - self.tokens_after_a_hit) // self.block_tokens

    def checkpoint(self, blocks: int) -> dict[int, range]:
        """For each group, the positions of its pages in the checkpoint after so many blocks."""
        return {group: range(max(0, blocks - pages), blocks) for group, pages in self.reach.items()}

    def checkpoint_keys(self, keys: Sequence[bytes], blocks: int) -> list[bytes]:
        """Their keys, group after group. Each checkpoint has its own, so that it is found from its first."""
        return [
            b"%s/%d/%d" % (keys[blocks - 1], group, position)
            for group, positions in self.checkpoint(blocks).items()
            for position in positions
        ]

    def by_group(self, blocks: int, pages: Iterable[T]) -> dict[int, list[T]]:
        """Sorts what stands in the order of `checkpoint_keys`."""
        rest = iter(pages)
        return {group: list(islice(rest, len(at))) for group, at in self.checkpoint(blocks).items()}


def is_checkpoint_key(key: bytes) -> bool:
    """Whether it is one of `Groups.checkpoint_keys`, and not the hash of a block."""
    return _CHECKPOINT_SUFFIX.search(key) is not None


def check_block_bytes(sizes: list[int]) -> None:
    """Raises `ValueError` if the node would take none of a group's blocks."""
    if max(sizes) > MAX_BLOCK_BYTES:
        _refuse(f"a rank's block has {max(sizes)} bytes, and the most is {MAX_BLOCK_BYTES}")


def _refuse(reason: str, hybrid: bool = False) -> NoReturn:
    advice = "Start vLLM without this connector"
    if hybrid:
        advice += ", or try --disable-hybrid-kv-cache-manager"
    raise ValueError(f"tensorkeel cannot share this model's cache: {reason}. {advice}.")
