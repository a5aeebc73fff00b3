"""Adds what this engine's node holds to vLLM's KV events, so that routers send requests where the blocks are.

vLLM asks a connector for events only after a step, and the engine to which a session has moved may be idle.
So a thread follows the node, and shares vLLM's publisher with the scheduler.
"""

import logging
import threading
import time
from collections.abc import Sequence
from typing import Any

from vllm.distributed.kv_events import (
    MEDIUM_GPU,
    AllBlocksCleared,
    EventPublisher,
    EventPublisherFactory,
    KVEventBatch,
)

import tensorkeel as tk
from tensorkeel._types import Tier
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.vllm.announcements import Announcements
from tensorkeel.engines.vllm.device_copies import DeviceCopies
from tensorkeel.engines.vllm.groups import Groups, is_checkpoint_key
from tensorkeel.engines.vllm.tokens import Tokens

_INTERVAL_S = 0.05
_MAX_BATCH_EVENTS = 64

logger = logging.getLogger("tensorkeel")


class Announcer(EventPublisher):
    """Stands in for the publisher that vLLM is about to make from ``config``."""

    _publisher: EventPublisher

    def __init__(self, config: Any, groups: Groups) -> None:
        super().__init__()
        self._groups = groups
        self._tokens: Tokens | None = None
        self._device = DeviceCopies(groups.full)
        self._was_cleared, self._ended = threading.Event(), threading.Event()
        self._follower: threading.Thread | None = None
        # Keeps the order of our events among vLLM's own.
        self._lock = threading.Lock()
        name = config.publisher

        def make(data_parallel_rank: int, **_: object) -> EventPublisher:
            config.publisher = name
            self._publisher = EventPublisherFactory.create(config, data_parallel_rank)
            return self

        config.publisher = f"tensorkeel-{time.monotonic_ns()}"
        EventPublisherFactory.register_publisher(config.publisher, make)

    def start(self, layer: Layer, namespace: str, kind: str | None) -> None:
        """Begins to follow the node. ``kind`` is vLLM's name for the group with full attention."""
        self._tokens = Tokens(layer, namespace, self._groups)
        announcements = Announcements(self._groups.block_tokens, self._groups.full, kind)
        self._ended, earlier = threading.Event(), self._follower
        work = (layer, namespace, self._tokens, announcements, self._ended)

        def follow() -> None:
            # Namespaces have the same keys, so the last one's are withdrawn first.
            if earlier:
                earlier.join()
            self._follow(*work)

        self._follower = threading.Thread(target=follow, name="tensorkeel-events", daemon=True)
        self._follower.start()

    def request_began(self, request: Any) -> None:
        if self._tokens:
            self._tokens.begin(request)

    def request_ended(self, request: Any) -> None:
        if self._tokens:
            self._tokens.end(request)

    def retire(self) -> None:
        """Withdraws all that the node holds, until the next `start`."""
        self._tokens = None
        self._ended.set()

    def publish(self, events: Any) -> None:
        with self._lock:
            for event in events.events:
                self._device.hear(event)
                if isinstance(event, AllBlocksCleared):
                    self._was_cleared.set()
            self._publisher.publish(events)

    def get_publisher_config(self) -> Any:
        return self._publisher.get_publisher_config()

    def shutdown(self) -> None:
        with self._lock:
            self.retire()
            self._publisher.shutdown()
            self._publisher = EventPublisherFactory.create(None)

    def _follow(
        self,
        layer: Layer,
        namespace: str,
        tokens: Tokens,
        announcements: Announcements,
        ended: threading.Event,
    ) -> None:
        watch: tk.Watch | None = None

        def apply(changes: Sequence[tuple[bytes, Tier | None]]) -> list[Any]:
            events, waiting = announcements.change(changes)
            for key, _ in changes:
                if key not in announcements.tiers:
                    tokens.give_up(key)
            tiers = announcements.tiers
            tokens.want([key for key in waiting if tiers.get(key) != "disk"])
            # After a restart these are very many, and must not hold up a session that has just moved here.
            tokens.want([key for key in waiting if tiers.get(key) == "disk"], can_wait=True)
            return events

        try:
            while not ended.wait(_INTERVAL_S):
                watch = watch or layer.attempt(namespace, tk.Cache.watch)
                changes = watch.changes(timeout=layer.timeout) if watch else []
                changes = [change for change in changes if not is_checkpoint_key(change[0])]
                # Without its node, the engine's own copies are all that there is.
                is_up = watch is not None and not watch.is_down
                left = [key for key, tier in reversed(changes) if is_up and tier in ("spare", None)]
                events = apply(changes)
                if self._was_cleared.is_set():
                    self._was_cleared.clear()
                    held = list(announcements.tiers.items())
                    events += apply([(key, None) for key, _ in held]) + apply(held)
                stored = announcements.announce(tokens.find())
                with self._lock:
                    events += announcements.removals(self._device.hide(left), MEDIUM_GPU)
                    self._send(events + stored + self._device.show(stored))
        except Exception:
            logger.exception("tensorkeel: routers will no longer hear what the node holds")
            if self._tokens is tokens:
                self.retire()
        with self._lock:
            self._send(apply([(key, None) for key in announcements.tiers]))
        layer.close()

    def _send(self, events: list[Any]) -> None:
        for at in range(0, len(events), _MAX_BATCH_EVENTS):
            self._publisher.publish(KVEventBatch(ts=time.time(), events=events[at : at + _MAX_BATCH_EVENTS]))
