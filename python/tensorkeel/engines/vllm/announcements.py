"""What routers have been told of the node, and the events that bring that up to date. It does no I/O."""

from array import array
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

from vllm.distributed.kv_events import MEDIUM_CPU, MEDIUM_STORAGE, BlockRemoved, BlockStored
from vllm.v1.core.kv_cache_utils import maybe_convert_block_hash

from tensorkeel._types import Tier
from tensorkeel.engines.vllm.tokens import Record

# Events have no medium for a spare. As `CPU` it would tie with the home, and no router would follow a move.
_MEDIA = {"home": MEDIUM_CPU, "spare": MEDIUM_STORAGE, "disk": MEDIUM_STORAGE}
_MAX_EVENT_BLOCKS = 1024


class Announcements:
    """Announces each block after its parent and withdraws it before, since indexers drop orphans."""

    def __init__(self, block_tokens: int, group: int, kind: str | None) -> None:
        self.tiers: dict[bytes, Tier] = {}
        """What the node holds."""
        self._block_tokens, self._group, self._kind = block_tokens, group, kind
        self._positions: dict[bytes, int] = {}  # Of the blocks that are announced.
        self._orphans: dict[bytes, Record] = {}
        self._children: dict[bytes | None, set[bytes]] = defaultdict(set)

    def change(self, changes: Iterable[tuple[bytes, Tier | None]]) -> tuple[list[Any], list[bytes]]:
        """The events that withdraw what is no longer true, and the keys that wait for `announce`."""
        withdrawn, waiting = defaultdict(list), []
        for key, tier in changes:
            old = self.tiers.pop(key, None)
            if tier:
                self.tiers[key] = tier
            if old and tier and _MEDIA[old] == _MEDIA[tier]:
                continue
            if old and key in self._positions:
                withdrawn[_MEDIA[old]].append((self._positions.pop(key), key))
            if orphan := self._orphans.pop(key, None):
                self._children[orphan.parent].remove(key)
                if not self._children[orphan.parent]:
                    del self._children[orphan.parent]
            if tier:
                waiting.append(key)
        events = []
        for medium, blocks in withdrawn.items():
            hashes = [maybe_convert_block_hash(key) for _, key in sorted(blocks, reverse=True)]
            events += self.removals(hashes, medium)
        return events, waiting

    def removals(self, hashes: list[Any], medium: str) -> list[Any]:
        """The events that withdraw these blocks."""
        return [
            BlockRemoved(hashes[at : at + _MAX_EVENT_BLOCKS], medium, self._group)
            for at in range(0, len(hashes), _MAX_EVENT_BLOCKS)
        ]

    def announce(self, records: Mapping[bytes, Record]) -> list[Any]:
        """The events for those keys that were waiting, and for the orphans that they are the parents of."""
        ready = []
        for key, record in records.items():
            if key not in self.tiers or key in self._positions or not record.tokens:
                continue
            if record.parent is None or record.parent in self._positions:
                ready.append((key, record))
            else:
                self._orphans[key] = record
                self._children[record.parent].add(key)
        events: list[Any] = []
        while ready:
            key, record = ready.pop()
            self._positions[key] = record.position
            self._add(events, key, record)
            ready += [(child, self._orphans.pop(child)) for child in self._children.pop(key, ())]
        return events

    def _add(self, events: list[Any], key: bytes, record: Record) -> None:
        medium = _MEDIA[self.tiers[key]]
        parent = maybe_convert_block_hash(record.parent) if record.parent else None
        if not (
            events
            and (events[-1].block_hashes[-1], events[-1].medium) == (parent, medium)
            and len(events[-1].block_hashes) < _MAX_EVENT_BLOCKS
        ):
            event = BlockStored(
                block_hashes=[],
                parent_block_hash=parent,
                token_ids=[],
                block_size=self._block_tokens,
                lora_id=None,
                lora_name=record.lora,
                extra_keys=[] if record.lora else None,
                medium=medium,
                group_idx=self._group,
                kv_cache_spec_kind=self._kind,
            )
            events.append(event)
        events[-1].block_hashes.append(maybe_convert_block_hash(key))
        events[-1].token_ids += array("I", record.tokens)
        if record.lora:
            events[-1].extra_keys.append((record.lora,))
