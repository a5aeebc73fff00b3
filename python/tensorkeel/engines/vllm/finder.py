"""Brings to this host, and pins, the longest prefix from which a request can resume."""

import time
from collections.abc import Iterator, Sequence
from functools import partial
from threading import Event
from typing import NamedTuple

import tensorkeel as tk
from tensorkeel.engines import tenants
from tensorkeel.engines.checkpoints import nearest
from tensorkeel.engines.context import Context
from tensorkeel.engines.joined import Joined
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.vllm.groups import Groups
from tensorkeel.engines.vllm.messages import Find
from tensorkeel.engines.vllm.prefix import Prefix

_POLL_INTERVAL_S = 0.01
# A fetch that is over by then is not worth the calls that tell how far it will get.
_SHORT_FETCH_S = 0.005


class Offer(NamedTuple):
    """How many blocks a request can load. Some may still be on their way."""

    blocks: int
    stored: int
    """How many need not be saved."""


class Finder:
    """Its calls wait for the layer, and any thread may make them."""

    def __init__(self, layer: Layer, namespace: str, groups: Groups, block_bytes: list[int]) -> None:
        self._layer, self._namespace, self._groups, self._block_bytes = layer, namespace, groups, block_bytes

    def moved_to(self, namespace: str) -> "Finder":
        """Leaves its namespace, and gives the finder for another."""
        self._layer.leave(self._namespace)
        return Finder(self._layer, namespace, self._groups, self._block_bytes)

    def context(self, order: Find, writes: bool, stage: str = "") -> Context:
        """For one request, or for an earlier ``stage`` of it."""
        block_bytes = self._block_bytes[self._groups.full]
        namespace = tenants.namespace_of(order.tenant, self._namespace)
        return Context(
            self._layer,
            namespace,
            block_bytes,
            order.session,
            writes=writes,
            fetches=order.may_fetch,
            request=f"{order.ticket} {stage}",
            trace=order.trace,
        )

    def find(self, context: Context, order: Find, prefix: Prefix, ended: Event) -> Iterator[Offer]:
        """Fills ``prefix``, and makes one offer meanwhile. ``context`` is left ready to save what follows."""
        # Opening a session would fence off the engine that is still writing it, so that comes second.
        if order.handed_over:
            awaited = self._await_prefill(order, ended)
            if self._layer.shares_lookups:
                # The two may have different versions, and ranks would not all choose the same.
                # What is pinned in vain would take the quota that the second needs.
                awaited = Joined()
            prefix.extend(max(awaited, context.gather(order.keys), key=len))
        else:
            may_offer, start = not order.is_retry, time.monotonic()
            batches = context.stream(order.keys)
            for batch in batches:
                prefix.extend(batch.blocks)
                if (
                    not (may_offer and order.may_fetch)
                    or batch.is_last
                    or time.monotonic() < start + _SHORT_FETCH_S
                ):
                    continue
                may_offer = False
                if offer := self._early_offer(context, order, len(prefix.blocks)):
                    yield offer
                    for rest in batches:
                        prefix.extend(rest.blocks)
                    prefix.checkpoint = self._checkpoint(context, order.keys, offer.blocks, offer.blocks)
                    return
        blocks = min(len(prefix.blocks), order.usable)
        if self._groups.reach:
            blocks, prefix.checkpoint = nearest(
                blocks, self._layer.timeout, partial(self._checkpoint, context, order.keys, blocks)
            )
        yield Offer(blocks, context.stored)

    def _early_offer(self, context: Context, order: Find, held: int) -> Offer | None:
        """What can be expected, if that is more than what is held."""
        expected, timeout = context.expected(), self._layer.timeout

        def has_checkpoint(blocks: int) -> bool:
            keys = self._groups.checkpoint_keys(order.keys, blocks)
            return not keys or context.has_checkpoint(
                blocks, keys, may_be_state=_may_be_state(context, blocks, most)
            )

        most = min(expected, order.usable)
        blocks, _ = nearest(most, timeout, has_checkpoint)
        return Offer(blocks, expected) if blocks > held else None

    def _await_prefill(self, order: Find, ended: Event) -> Joined:
        """Fetches blocks as another engine stores them, until all are here or none has come for too long."""
        reader = self.context(order, writes=False, stage="prefill")
        keys = order.keys[: order.usable][: order.prefilled]
        blocks = Joined()
        deadline = time.monotonic() + self._layer.timeout
        while keys and self._layer.arena is not None:
            if len(found := reader.gather(keys)) > len(blocks):
                blocks, deadline = found, time.monotonic() + self._layer.timeout
            if len(blocks) == len(keys) and self._checkpoint(reader, keys, len(keys), len(keys)) is not None:
                break
            if time.monotonic() > deadline or ended.wait(_POLL_INTERVAL_S):
                break
        return blocks

    def _checkpoint(
        self, context: Context, keys: Sequence[bytes], most: int, blocks: int
    ) -> dict[int, list[tk.Block]] | None:
        """That after so many ``blocks``, of the ``most`` that were found."""
        if not (wanted := self._groups.checkpoint_keys(keys, blocks)):
            return self._groups.by_group(blocks, [])
        found = context.checkpoint(blocks, wanted, may_be_state=_may_be_state(context, blocks, most))
        if found is None:
            return None
        pages = self._groups.by_group(blocks, found)
        fits = all(page.nbytes == self._block_bytes[group] for group in pages for page in pages[group])
        return pages if fits else None


def _may_be_state(context: Context, blocks: int, most: int) -> bool:
    """A session's state follows all its own blocks, but its turn finds further ones by their keys."""
    return blocks == most or context.session is not None
