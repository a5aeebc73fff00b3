"""An open session."""

from collections.abc import Iterable

from tensorkeel import _native
from tensorkeel._handles import SessionHandle
from tensorkeel._types import Buffer
from tensorkeel.blocks import Blocks
from tensorkeel.stream import Stream


class Session(SessionHandle):
    """A handle on a session whose home is this host.

    Its changes run one at a time, and raise `Moved` once the session is opened again, moved or freed. One
    that raises leaves the handle's length as it was, so repeating the call after `Unconfirmed` is safe. Such
    a change may land at any time, and `resolve` shows it from then on.
    """

    def append(
        self,
        keys: Iterable[bytes],
        buffers: Iterable[Buffer],
        *,
        at: int | None = None,
        truncate: bool = False,
        state: int = 0,
        timeout: float | None = None,
    ) -> list[bytes]:
        """Adds a block for each key, and returns their versions once they are acknowledged.

        ``at`` names the position, by default the handle's end. Blocks that already stand there must be the
        same, or it raises `Conflict`; ``truncate=True`` drops them instead, in the same commit.
        The last ``state`` blocks are a hybrid model's state, which is written only before its eviction.
        """
        return _change(self._native.append(keys, buffers, at, truncate, state, timeout))

    def truncate(self, blocks: int, *, timeout: float | None = None) -> None:
        """Keeps only the first ``blocks`` blocks."""
        _change(self._native.truncate(blocks, timeout))

    def resolve(
        self,
        *,
        limit: int | None = None,
        # This lets an engine begin before the last block has arrived. Off because the caller must then ask
        # again for the rest. Use it for long fetches, or use a stream. Its gain was not measured; that of
        # streams, 7 to 14 ms, was within the noise (journal/streaming.md).
        at_least: int | None = None,
        # `False` saves reading every byte (journal/bugs/local-hit-serves-rot.md). It is not the default
        # because rotten memory is then served. Use it only if the caller checks the bytes itself.
        verify: bool | None = None,
        timeout: float | None = None,
    ) -> Blocks:
        """The longest prefix that can be had, up to ``limit`` blocks, pinned in local memory.

        With ``at_least`` it returns once that many are local, and `Blocks.arriving` counts the rest.
        Every block is hashed, and one that has changed is missed. With ``verify=True`` that raises `Miss`,
        and with ``verify=False`` nothing is hashed.

        It includes an `Unconfirmed` change that has landed, and so can be longer than ``len(session)``.
        """
        return Blocks(self._native.resolve(limit, at_least, verify, timeout).wait())

    def stream(self, *, limit: int | None = None, timeout: float | None = None) -> Stream:
        """The blocks of `resolve`, each as soon as it is local."""
        return Stream(self._native.stream(limit, timeout))

    def prefix_len(self, keys: Iterable[bytes], *, timeout: float | None = None) -> int:
        """How many of the first blocks have these keys, each of which must stand for its whole prefix.

        It moves no payload and pins nothing, so some of those blocks may yet be missed.
        """
        return self._native.prefix_len(keys, timeout).wait()


def _change(call: _native.Call[list[bytes]]) -> list[bytes]:
    try:
        return call.wait()
    except BaseException:
        # Python looks for signals once more when the native call has returned.
        call.retract()
        raise
    finally:
        # This lets the next change begin. A method would have Python look for signals again.
        del call
