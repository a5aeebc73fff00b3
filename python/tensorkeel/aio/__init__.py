"""The calls of `tensorkeel` for ``asyncio``, with the same arguments, results and errors.

>>> client = await tensorkeel.aio.connect()
>>> session = await client.cache("smol@1/bf16/tp0").open("agent-42")
>>> with await session.resolve() as blocks:
...     context = [block.data for block in blocks]

No call occupies a thread while it waits. Cancelling one is like its timeout: it may have landed.
"""

from tensorkeel.aio.cache import Cache
from tensorkeel.aio.client import Client, connect
from tensorkeel.aio.session import Session
from tensorkeel.aio.stream import Stream
from tensorkeel.aio.turn import Turn
from tensorkeel.aio.watch import Watch
from tensorkeel.aio.weights import Weights

__all__ = ["Cache", "Client", "Session", "Stream", "Turn", "Watch", "Weights", "connect"]
