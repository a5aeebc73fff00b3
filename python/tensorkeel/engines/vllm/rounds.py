"""Brings ranks back in step after one of them has waited in vain for another's part of a save.

That rank is then one timeout behind, so the others would wait in vain for it at the next save, and so on for
as long as saves are queued. A circuit breaker in each rank would not end that: their pauses would differ too.
Instead the rank drops the rest of the *round*, and the scheduler begins another once every queue is empty.
"""

import time

from tensorkeel.engines.layer import PAUSE_TIMEOUTS


class Rounds:
    """The scheduler's circuit breaker."""

    def __init__(self, timeout: float) -> None:
        self.number = 0
        self._pause = PAUSE_TIMEOUTS * timeout
        self._paused_until: float | None = None

    def end(self) -> None:
        """A worker has given this round up."""
        self._paused_until = time.monotonic() + self._pause

    def may_save(self, is_saving: bool) -> bool:
        """Whether saves may be ordered now. It begins the next round when that is due."""
        if self._paused_until is not None and not is_saving and time.monotonic() >= self._paused_until:
            self.number, self._paused_until = self.number + 1, None
        return self._paused_until is None
