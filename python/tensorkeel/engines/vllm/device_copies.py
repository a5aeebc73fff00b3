"""Keeps routers from counting on the engine's own copy of a block that the node no longer answers for.

They rate that copy above a new home's, so they would send the next turn back and undo the move. A node may
evict what a move leaves behind at any moment, so a block that is gone is treated the same. It does no I/O.
"""

from collections.abc import Iterable
from itertools import takewhile
from typing import Any

import msgspec
from vllm.distributed.kv_events import MEDIUM_CPU, MEDIUM_GPU, AllBlocksCleared, BlockStored
from vllm.v1.core.kv_cache_utils import maybe_convert_block_hash


class DeviceCopies:
    """Follows vLLM's own events for one group."""

    def __init__(self, group: int) -> None:
        self._group = group
        self._is_hidden: dict[Any, bool] = {}  # For each block that vLLM has.

    def hear(self, event: Any) -> None:
        """Takes in one of vLLM's events."""
        if isinstance(event, AllBlocksCleared):
            self._is_hidden.clear()
        elif (event.medium, event.group_idx) == (MEDIUM_GPU, self._group):
            for block in event.block_hashes:
                if isinstance(event, BlockStored):
                    self._is_hidden[block] = False
                else:
                    self._is_hidden.pop(block, None)

    def hide(self, keys: Iterable[bytes]) -> list[Any]:
        """Of these blocks, the hashes that are to be withdrawn."""
        shown = [it for it in map(maybe_convert_block_hash, keys) if self._is_hidden.get(it) is False]
        self._is_hidden.update(dict.fromkeys(shown, True))
        return shown

    def show(self, stored: Iterable[Any]) -> list[Any]:
        """The events that announce again those blocks which, by the events ``stored``, are back home."""
        events = []
        for event in stored:
            hashes = list(takewhile(self._is_hidden.__contains__, event.block_hashes))
            if event.medium == MEDIUM_CPU and any(self._is_hidden[it] for it in hashes):
                self._is_hidden.update(dict.fromkeys(hashes, False))
                copy = msgspec.structs.replace(
                    event,
                    medium=MEDIUM_GPU,
                    block_hashes=hashes,
                    token_ids=event.token_ids[: len(hashes) * event.block_size],
                    extra_keys=event.extra_keys and event.extra_keys[: len(hashes)],
                )
                events.append(copy)
        return events
