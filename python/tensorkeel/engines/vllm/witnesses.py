"""Lets a rank that has switched to a version compare its tensors with those of one that started with it.

The latter keeps two blocks of one byte in the layer. The key of one covers the version and its tensors'
contents, so whoever finds it under its own has the same. The other only says that there is such a rank.
"""

import threading
from collections.abc import Mapping
from contextlib import suppress
from typing import Any, NamedTuple

import tensorkeel as tk
from tensorkeel.engines import identity
from tensorkeel.engines.layer import DEFAULT_TIMEOUT_S

NAMESPACE = "vllm-witnesses"
# A block may be evicted or lost, and its engine may start later than the one that looks for it.
_INTERVAL_S = 5.0


class Tensors(NamedTuple):
    """What a rank has made of a version."""

    version: str
    contents: str


class Witnesses:
    """For a rank that has started with ``first``. Those of one ``kind`` make the same of a version."""

    def __init__(self, options: Mapping[str, Any], rank: int, kind: object, first: Tensors) -> None:
        self._socket, self._timeout = options.get("socket"), float(options.get("timeout", DEFAULT_TIMEOUT_S))
        self._rank, self._kind, self._first, self._sought = rank, kind, first, first
        self._verdicts = {first: True}
        self._client: tk.Client | None = None
        self._lock, self._closed = threading.Lock(), threading.Event()
        self._meet()
        threading.Thread(target=self._keep_meeting, name="tensorkeel-witness", daemon=True).start()

    def seek(self, tensors: Tensors) -> None:
        """Looks for a rank that has started with their version, now and from now on."""
        self._sought = tensors
        self._meet()

    def confirm(self, tensors: Tensors) -> bool | None:
        """Whether such a rank has the same, or `None` if none has been found."""
        return self._verdicts.get(tensors)

    def close(self) -> None:
        self._closed.set()

    def _keep_meeting(self) -> None:
        while not self._closed.wait(_INTERVAL_S):
            self._meet()

    def _meet(self) -> None:
        with self._lock, suppress(tk.Error, ValueError):
            self._client = self._client or tk.connect(self._socket, lightly=True)
            cache, sought = self._client.cache(NAMESPACE), self._sought
            if not self.confirm(sought):
                # Against the order of the puts, so that a rank is not seen before its tensors are.
                keys = reversed(self._keys(sought))
                exists, is_equal = [len(cache.resolve([key], timeout=self._timeout)) > 0 for key in keys]
                if exists or is_equal:
                    self._verdicts[sought] = is_equal
            for key in self._keys(self._first):
                cache.put([key], [b"1"], timeout=self._timeout)

    def _keys(self, tensors: Tensors) -> list[bytes]:
        return [_key([self._rank, tensors]), _key([self._rank, self._kind, tensors.version])]


def _key(parts: object) -> bytes:
    return identity.digest(parts).encode()
