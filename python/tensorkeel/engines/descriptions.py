"""What this process's namespaces stand for: operators see models' names, and which settings differ."""

import hashlib
import json
import re
from collections import deque
from collections.abc import Iterator
from itertools import islice
from typing import NamedTuple

# Longer text may be a path or a credential, so only its digest is shown.
_SHOWN = re.compile(r"[\w.+-]{1,24}")
_MAX_SETTINGS, _MAX_LISTED, _MAX_NAME_LENGTH = 256, 8, 48


class Description(NamedTuple):
    """The arguments of `tensorkeel.Cache.describe`."""

    model: str
    settings: dict[str, str]


_known: deque[tuple[str, str, object]] = deque(maxlen=256)


def note(namespace: str, model: str, settings: object) -> None:
    """``namespace`` has been derived from ``settings``."""
    if all(namespace != known for known, *_ in list(_known)):
        _known.append((namespace, model, settings))


def of(namespace: str) -> Description | None:
    """The namespace that ranks share has another digest, and is described as their first's."""
    alike = [it for it in reversed(list(_known)) if it[0].rpartition("/")[0] == namespace.rpartition("/")[0]]
    if not alike:
        return None
    _, model, settings = max(alike, key=lambda it: it[0] == namespace)
    name = model.rstrip("/").rpartition("/")[2] if model.startswith("/") else model
    plain = json.loads(json.dumps(settings, default=str))
    return Description(name[:_MAX_NAME_LENGTH], dict(islice(_flattened("", plain), _MAX_SETTINGS)))


def _flattened(path: str, value: object) -> Iterator[tuple[str, str]]:
    if isinstance(value, dict) and len(value) <= _MAX_SETTINGS // 2:
        for name, inner in value.items():
            yield from _flattened(f"{path}.{name}" if path else name, inner)
    elif isinstance(value, list) and len(value) <= _MAX_LISTED and not path.endswith("]"):
        for index, inner in enumerate(value):
            yield from _flattened(f"{path}[{index}]", inner)
    else:
        text = value if isinstance(value, str) else json.dumps(value, sort_keys=True)
        yield path, text if _SHOWN.fullmatch(text) else f"#{hashlib.sha256(text.encode()).hexdigest()[:8]}"
