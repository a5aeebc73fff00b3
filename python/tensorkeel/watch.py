"""What this machine's node holds, as it changes."""

from tensorkeel._handles import WatchHandle
from tensorkeel._types import Tier


class Watch(WatchHandle):
    """Follows one namespace. It is a hint for routing, and pins nothing."""

    def changes(self, *, timeout: float | None = None) -> list[tuple[bytes, Tier | None]]:
        """The keys whose tier has changed since the last call; at first, all. `None` means no longer held.

        It does not wait for a change, and no pause between calls loses one. A node that is down, or does not
        answer within ``timeout``, holds nothing until it does again. Keys that have to be read from the
        drives may take several calls.
        """
        call = self._native.changes(timeout)
        try:
            return call.wait()
        except BaseException:
            # A signal's handler has raised, perhaps after the changes were taken.
            call.retract()
            raise
