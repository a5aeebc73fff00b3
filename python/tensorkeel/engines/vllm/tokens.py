"""The tokens behind blocks' keys, which routers want with every event and which the node does not know.

An engine learns them from its own requests, and stores them in a namespace beside that of the blocks. So the
engine on another host can announce a session that has moved there, before it has seen any turn of it.
"""

import heapq
import sys
import time
from array import array
from collections import OrderedDict, deque
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import msgspec

import tensorkeel as tk
from tensorkeel.engines import tenants
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.vllm.groups import Groups

# Of 2 MiB each, these are 512 GiB of blocks. Older ones are looked up again.
_MAX_REMEMBERED = 1 << 18
_MAX_UNSAVED_REQUESTS = 256
_TIMEOUT_S = 1.0
_LOOKUP_KEYS = 64
_LOOKUP_TIME_S = 0.02
# A key's tokens are stored when its turn ends, so they may come after it. These pauses add up to two minutes.
_RETRY_PAUSES_S = (0.1, 0.4, 1.5, 6.0, 22.0, 90.0)

_Lookup = tuple[float, int, int, bytes]


class Record(NamedTuple):
    """What a key stands for."""

    position: int
    parent: bytes | None
    tokens: bytes
    """As 32-bit numbers. There are none if they alone would attract requests that cannot use the block."""
    lora: str | None


class Tokens:
    """Finds the `Record` of each key that is wanted. Only `begin` and `end` may come from another thread."""

    def __init__(self, layer: Layer, namespace: str, groups: Groups) -> None:
        self._layer, self._namespace = layer, f"tokens/{namespace}"
        self._block_tokens, self._keys = groups.block_tokens, groups.keys
        self._namespace_of_blocks = namespace
        self._records: OrderedDict[bytes, Record] = OrderedDict()
        self._running: dict[str, Any] = {}
        self._learned: dict[str, int] = {}
        self._unsaved: deque[Any] = deque(maxlen=_MAX_UNSAVED_REQUESTS)
        self._wanted: set[bytes] = set()
        self._found: dict[bytes, Record] = {}
        # When to look for a key, in which order among its like, and how often it has been looked for.
        self._lookups: list[_Lookup] = []
        self._unhurried: list[_Lookup] = []

    def begin(self, request: Any) -> None:
        """The request is about to run."""
        # Records of a tenant would outlast its erasure, and its blocks are not announced.
        if not tenants.is_meant(request.cache_salt):
            self._running[request.request_id] = request

    def end(self, request: Any) -> None:
        """The request is over."""
        if self._running.pop(request.request_id, None):
            self._unsaved.append(request)

    def want(self, keys: Iterable[bytes], *, can_wait: bool = False) -> None:
        """Has `find` give these keys, once their records are known. If they ``can_wait``, others go first."""
        now, lookups = time.monotonic(), self._unhurried if can_wait else self._lookups
        for order, key in enumerate(keys):
            if record := self._records.get(key):
                self._found[key] = record
            else:
                self._wanted.add(key)
                heapq.heappush(lookups, (now, order, 0, key))

    def give_up(self, key: bytes) -> None:
        """The key is no longer wanted."""
        self._wanted.discard(key)

    def find(self) -> dict[bytes, Record]:
        """The records that have become known since the last call. It may wait for the layer."""
        running, learned = self._running.copy(), self._learned
        self._learned = {name: self._learn(it, learned.get(name, 0)) for name, it in running.items()}
        ended = [self._unsaved.popleft() for _ in range(len(self._unsaved))]
        for request in ended:
            self._learn(request, learned.get(request.request_id, 0))
        # One failure ends it, since each may take the whole timeout. Their next turns make up for the rest.
        all(map(self._save, ended))
        start = time.monotonic()
        self._look_up(self._lookups, start)
        self._look_up(self._unhurried, start)
        found, self._found = self._found, {}
        return found

    def _learn(self, request: Any, first: int) -> int:
        first = max(first, self._first_recorded(request))
        keys = self._keys(request)[first:]
        for position, key in enumerate(keys, first):
            if key not in self._records:
                self._remember(key, self._record(request, position))
        return first + len(keys)

    def _first_recorded(self, request: Any) -> int:
        """The blocks before it have the keys of plain text. An empty record would silence those for all."""
        if request.resumable:
            return sys.maxsize  # Its tokens may be replaced while we read them.
        pictures = request.mm_features or ()
        return min((one.mm_position.offset for one in pictures), default=0) // self._block_tokens

    def _record(self, request: Any, position: int) -> Record:
        if request.prompt_embeds is not None or request.mm_features or request.cache_salt:
            return Record(position, None, b"", None)
        start, lora = position * self._block_tokens, request.lora_request
        tokens = array("I", request.all_token_ids[start : start + self._block_tokens])
        parent = self._keys(request)[position - 1] if position else None
        return Record(position, parent, tokens.tobytes(), lora.name if lora else None)

    def _remember(self, key: bytes, record: Record) -> None:
        self._records[key] = record
        if len(self._records) > _MAX_REMEMBERED:
            self._records.popitem(last=False)
        if key in self._wanted:
            self._wanted.remove(key)
            self._found[key] = record

    def _save(self, request: Any) -> bool:
        start = self._first_recorded(request)
        keys = self._keys(request)[start:]
        session = (self._namespace_of_blocks, request.session_id) if request.session_id else None

        def save(cache: tk.Cache) -> bool:
            first = cache.prefix_len(keys, timeout=_TIMEOUT_S)
            if records := [
                msgspec.msgpack.encode(self._record(request, start + at)) for at in range(first, len(keys))
            ]:
                after = keys[first - 1] if first else None
                put = partial(
                    cache.put, keys[first:], records, after=after, each_key=True, timeout=_TIMEOUT_S
                )
                try:
                    put(freed_with=session)
                except ValueError:
                    put()  # No session can have that name, so the blocks were saved by their keys too.
            return True

        return not keys or bool(self._layer.attempt(self._namespace, save))

    def _look_up(self, lookups: list[_Lookup], start: float) -> None:
        due = deque[_Lookup]()
        while time.monotonic() < start + _LOOKUP_TIME_S:
            while lookups and lookups[0][0] <= start and len(due) < _LOOKUP_KEYS:
                if (lookup := heapq.heappop(lookups))[-1] in self._wanted:
                    due.append(lookup)
            if not due:
                return
            self._fetch([key for *_, key in due])
            _, order, tries, key = due.popleft()
            if key in self._wanted and tries < len(_RETRY_PAUSES_S):
                heapq.heappush(lookups, (start + _RETRY_PAUSES_S[tries], order, tries + 1, key))
            due = deque(lookup for lookup in due if lookup[-1] in self._wanted)
        for lookup in due:
            heapq.heappush(lookups, lookup)

    def _fetch(self, keys: list[bytes]) -> None:
        def fetch(cache: tk.Cache) -> None:
            with cache.resolve(keys, timeout=_TIMEOUT_S) as blocks, suppress(msgspec.DecodeError):
                for block in blocks:
                    self._remember(block.key, record := msgspec.msgpack.decode(block.data, type=Record))
                    if record.parent in self._wanted:
                        # It may have come with a request that records nothing, and be looked for no more.
                        heapq.heappush(self._lookups, (0.0, 0, len(_RETRY_PAUSES_S), record.parent))

        self._layer.attempt(self._namespace, fetch)
