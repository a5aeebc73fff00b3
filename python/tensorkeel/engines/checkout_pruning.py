"""Removes the checkouts of deleted versions, which no engine can load any more.

An engine may still read the small files of one, so a process keeps a shared lock on those that it uses.
"""

import fcntl
import json
import os
import tempfile
from collections import deque
from contextlib import suppress
from pathlib import Path
from weakref import finalize

import tensorkeel as tk
from tensorkeel.engines.identity import CHECKOUT_MARKER

# The latest of a model stay, since they may be another cluster's, and wait for an engine that is starting.
_SPARED = 4
_FIRST_HELD, _LATEST_HELD = 8, 6
_LISTING_TIMEOUT_S = 10


class _Lock:
    """It lasts as long as this object."""

    def __init__(self, folder: Path, kind: int) -> None:
        # NFS gives an exclusive lock only on a file that is open for writing.
        descriptor = os.open(folder / CHECKOUT_MARKER, os.O_RDWR if kind == fcntl.LOCK_EX else os.O_RDONLY)
        finalize(self, os.close, descriptor)
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)


_first: dict[str, _Lock] = {}
"""By model. An engine goes on reading the configuration and the tokenizer with which it started."""
_latest: deque[_Lock] = deque(maxlen=_LATEST_HELD)


def hold(model: str, folder: Path) -> None:
    """Keeps it from being removed, until this process has ended or has moved on to several others."""
    with suppress(OSError):
        _latest.append(lock := _Lock(folder, fcntl.LOCK_SH))
        if len(_first) < _FIRST_HELD:
            _first.setdefault(model, lock)


def prune(client: tk.Client, model: str, root: Path) -> None:
    """Among the checkouts of ``model`` in ``root``. What fails is left for the next time."""
    found = []
    for file in root.glob(f"*/{CHECKOUT_MARKER}"):
        with suppress(OSError, ValueError, KeyError, TypeError):
            if (marker := json.loads(file.read_text()))["model"] == model:
                found.append((file.stat().st_mtime_ns, marker["version"], file.parent))
    if len(found) <= _SPARED:
        return
    try:
        versions = {it["version"] for it in client.models(timeout=_LISTING_TIMEOUT_S) if it["model"] == model}
    except (tk.Error, ValueError):
        return
    for _, version, folder in sorted(found)[:-_SPARED]:
        if version not in versions:
            with suppress(OSError):
                _remove(folder)


def _remove(folder: Path) -> None:
    """In one step, since half a checkout would be taken for a whole one."""
    _lock = _Lock(folder, fcntl.LOCK_EX)
    with tempfile.TemporaryDirectory(dir=folder.parent) as trash:
        folder.rename(Path(trash) / "removed")
