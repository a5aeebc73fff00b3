"""Name weights and conversation caches by identity, and get local memory.

>>> import tensorkeel as tk
>>> session = tk.connect().cache("smol@1/bf16/tp0").open("agent-42")
>>> with session.resolve() as blocks:
...     context = [block.data for block in blocks]
>>> session.append(keys, buffers)

Every call takes ``timeout=`` in seconds, 30 by default, and releases the GIL. ``tensorkeel.aio`` has the
same calls for ``asyncio``.
"""

from tensorkeel import policy
from tensorkeel._native import Arena, Block, Keys, __version__, checked, places
from tensorkeel.blocks import Blocks
from tensorkeel.cache import Cache
from tensorkeel.client import Client, connect, draw_engine_name
from tensorkeel.cluster import LocalCluster
from tensorkeel.errors import (
    Conflict,
    Denied,
    Error,
    Full,
    Miss,
    Moved,
    Retryable,
    Shed,
    Unavailable,
    Unconfirmed,
)
from tensorkeel.fetch_limit import FetchLimit
from tensorkeel.session import Session
from tensorkeel.stream import Stream
from tensorkeel.turn import Turn
from tensorkeel.watch import Watch
from tensorkeel.weights import Tensor, Weights

__all__ = [
    "Arena",
    "Block",
    "Blocks",
    "Cache",
    "Client",
    "Conflict",
    "Denied",
    "Error",
    "FetchLimit",
    "Full",
    "Keys",
    "LocalCluster",
    "Miss",
    "Moved",
    "Retryable",
    "Session",
    "Shed",
    "Stream",
    "Tensor",
    "Turn",
    "Unavailable",
    "Unconfirmed",
    "Watch",
    "Weights",
    "__version__",
    "checked",
    "connect",
    "draw_engine_name",
    "places",
    "policy",
]
