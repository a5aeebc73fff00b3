"""Brings to this host, and pins, the longest prefix from which a request can resume."""

import time
from dataclasses import dataclass, field
from threading import Event

import tensorkeel as tk
from tensorkeel.engines.context import Context
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.vllm.groups import Groups
from tensorkeel.engines.vllm.messages import Find

_POLL_INTERVAL_S = 0.01


@dataclass
class Prefix:
    """Blocks of full attention from the start, and for a hybrid the checkpoint after them, by group."""

    blocks: list[tk.Block] = field(default_factory=list)
    checkpoint: dict[int, list[tk.Block]] = field(default_factory=dict)


class Finder:
    """Its calls wait for the layer, and any thread may make them."""

    def __init__(self, layer: Layer, namespace: str, groups: Groups, block_bytes: list[int]) -> None:
        self._layer, self._namespace, self._groups, self._block_bytes = layer, namespace, groups, block_bytes

    def context(self, group: int, session: str | None = None, writes: bool = True) -> Context:
        """For the blocks of one group."""
        return Context(self._layer, self._namespace, self._block_bytes[group], session, writes=writes)

    def find(self, context: Context, order: Find, ended: Event) -> Prefix:
        """Carries out the order. ``context`` is left ready to save what follows."""
        # Opening a session would fence off the engine that is still writing it, so that comes second.
        handed = self._await_prefill(order, ended) if order.handed_over else []
        blocks = max(context.find(order.keys), handed, key=len)[: order.usable]
        if not self._groups.reach:
            return Prefix(blocks)
        # Each step back is one small call, and stands for a block that must be computed again anyway.
        deadline = time.monotonic() + self._layer.timeout
        for count in range(len(blocks), 0, -1):
            if checkpoint := self._checkpoint(order.keys, count):
                return Prefix(blocks[:count], checkpoint)
            if time.monotonic() > deadline:
                break
        return Prefix()

    def _await_prefill(self, order: Find, ended: Event) -> list[tk.Block]:
        """Fetches blocks as another engine stores them, until all are here or none has come for too long."""
        reader, keys = (
            self.context(self._groups.full, order.session, writes=False),
            order.keys[: order.usable],
        )
        blocks: list[tk.Block] = []
        deadline = time.monotonic() + self._layer.timeout
        while keys and self._layer.arena is not None:
            if len(found := reader.find(keys)) > len(blocks):
                blocks, deadline = found, time.monotonic() + self._layer.timeout
            if len(blocks) == len(keys) and self._checkpoint(keys, len(keys)) is not None:
                break
            if time.monotonic() > deadline or ended.wait(_POLL_INTERVAL_S):
                break
        return blocks

    def _checkpoint(self, keys: list[bytes], blocks: int) -> dict[int, list[tk.Block]] | None:
        found = {}
        for group, wanted in self._groups.checkpoint_keys(keys, blocks).items():
            found[group] = self.context(group).find(wanted)
            if len(found[group]) < len(wanted):
                return None
        return found
