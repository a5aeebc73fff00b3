"""vLLM's KV cache groups, and which of their pages a request needs to resume. vLLM's own managers say that.

Groups with full attention need every page. A *block* has theirs for one stretch of tokens. A window or a
chunk needs its last few, and Mamba or linear attention its last state. Those pages, at one boundary between
blocks, are a *checkpoint*. A ring or a window that vLLM rebuilds after its own hits is not stored.
"""

import re
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import Any, NamedTuple, NoReturn, Self, TypeVar

from vllm.v1.core.kv_cache_utils import BlockHashListWithBlockSize, resolve_kv_cache_block_sizes
from vllm.v1.core.single_type_kv_cache_manager import SingleTypeKVCacheManager

from tensorkeel.engines.ranks import MAX_BLOCK_BYTES
from tensorkeel.engines.vllm import releases

T = TypeVar("T")

_CHECKPOINT_SUFFIX = re.compile(rb"/\d+/\d+\Z")
# No window is as long, and no chunk divides it.
_ENDLESS_TOKENS = 2**61 - 1


class Reach(NamedTuple):
    """How far back a group's layers look."""

    page_tokens: int
    unread: Callable[[int], int]
    """As `releases.unread_tokens`."""


@dataclass(frozen=True)
class Groups:
    """Groups are known by their index in vLLM's configuration."""

    block_tokens: int
    widths: dict[int, int] = field(default_factory=lambda: {0: 1})
    """For each group with full attention, how many pages it has in a block."""
    reach: dict[int, Reach] = field(default_factory=dict)
    """For each group in a checkpoint."""
    tokens_after_a_hit: int = 1
    """With EAGLE or MTP, vLLM may resume further before the end of a prompt."""
    hashes_per_block: int = 1

    @classmethod
    def of(cls, config: Any, cache_config: Any) -> Self:
        """Raises `ValueError`, with the reason, for a model that we cannot serve."""
        block_tokens, hashed_tokens = resolve_kv_cache_block_sizes(cache_config, config)
        widths, reach, parallel = {}, {}, config.parallel_config
        for index, group in enumerate(cache_config.kv_cache_groups):
            if group.host_resident:
                _refuse("some of its pages are not on the device")
            if not (manager := releases.manager_of(group, index, block_tokens, config)):
                continue
            if releases.unread_tokens(manager, _ENDLESS_TOKENS):
                reach[index] = Reach(manager.block_size, partial(releases.unread_tokens, manager))
            elif type(manager).remove_skipped_blocks is SingleTypeKVCacheManager.remove_skipped_blocks:
                widths[index] = block_tokens // manager.block_size
            else:
                _refuse(f"{type(manager).__name__} drops pages without saying which")
        if not widths:
            _refuse("it has no layer with full attention")
        if len(cache_config.kv_cache_groups) > 1 and parallel.world_size != parallel.tensor_parallel_size:
            _refuse("it is a hybrid, with a pipeline or context parallelism")
        after = releases.tokens_after_a_hit(config, block_tokens, bool(reach))
        return cls(block_tokens, widths, reach, after, block_tokens // hashed_tokens)

    @property
    def full(self) -> int:
        """The first group with full attention, which stands for all of them."""
        return next(iter(self.widths))

    @property
    def width(self) -> int:
        """How many pages a block has."""
        return sum(self.widths.values())

    def keys(self, request: Any) -> Any:
        """Those of its whole blocks, as a sequence."""
        if self.hashes_per_block == 1:
            return request.block_hashes
        return BlockHashListWithBlockSize(request.block_hashes, 1, self.hashes_per_block)

    def pages(self, table: Sequence[Sequence[T]], first: int, end: int) -> list[T]:
        """Those of these blocks, one block after the other, as far as a request's ``table`` has them."""
        columns = [
            table[group][first * width + at : end * width : width]
            for group, width in self.widths.items()
            for at in range(width)
        ]
        return [page for block in zip(*columns, strict=False) for page in block]

    def stored(self, views: Sequence[list[T]]) -> tuple[list[list[T]], dict[int, list[int]]]:
        """The arguments of `Pages`, from the ``views`` of each group. `full` gets those of a whole block."""
        by_page = [views[group] for group, width in self.widths.items() for _ in range(width)]
        stored = [own if group in self.reach else [] for group, own in enumerate(views)]
        stored[self.full] = [view for own in by_page for view in own]
        return stored, {self.full: [page for page, own in enumerate(by_page) for _ in own]}

    def last_checkpoint(self, prompt_tokens: int) -> int:
        """After how many blocks of a prompt vLLM keeps the checkpoint for its next turn."""
        return max(0, prompt_tokens - self.tokens_after_a_hit) // self.block_tokens

    def checkpoint(self, blocks: int) -> dict[int, range]:
        """For each group, the positions of its pages in the checkpoint after so many blocks."""
        tokens = blocks * self.block_tokens
        return {
            group: range(unread(tokens) // size, tokens // size)
            for group, (size, unread) in self.reach.items()
        }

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


def check_block_bytes(size: int) -> None:
    """Raises `ValueError` if the node would take none of a group's blocks."""
    if size > MAX_BLOCK_BYTES:
        _refuse(f"a rank's block has {size} bytes, and the most is {MAX_BLOCK_BYTES}")


def _refuse(reason: str) -> NoReturn:
    raise ValueError(
        f"tensorkeel cannot share this model's cache: {reason}. Start vLLM without this connector."
    )
