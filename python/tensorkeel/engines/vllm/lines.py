"""Carries finds and their answers between the scheduler and the workers on its host, outside the steps.

With the steps, a find begins only after a forward pass, and its answer returns with the next one.
"""

import shutil
import socket
import tempfile
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from multiprocessing.connection import Client, Connection, wait
from typing import Self

from tensorkeel.engines.vllm.messages import Find, Found

Answer = Callable[[Found], None]


class Lines:
    """The scheduler's ends. One breaks only with its worker's death, which vLLM does not outlive."""

    def __init__(self, connections: list[Connection]) -> None:
        self.sent = 0
        self._connections = connections

    @classmethod
    def to(cls, addresses: Sequence[str | None]) -> Self | None:
        """`None` unless every worker can be reached."""
        with suppress(OSError):
            if all(addresses):
                return cls([Client(str(address), "AF_UNIX") for address in addresses])
        return None

    def send(self, find: Find) -> None:
        """To every worker."""
        self.sent += 1
        for connection in self._connections:
            with suppress(OSError):
                connection.send(find)

    def answers(self, timeout: float) -> list[Found]:
        """Those that have come. It waits so long for the first."""
        answers = []
        for connection in self._connections if wait(self._connections, timeout) else ():
            with suppress(EOFError, OSError):
                while connection.poll():
                    answers.append(connection.recv())
        return answers


class Line:
    """A worker's end, which has ``begin`` called for each find. Only this user can reach its socket."""

    def __init__(self, begin: Callable[[Find, Answer], None]) -> None:
        self.address: str | None = None
        self._begin, self._begun, self._has_ended = begin, 0, False
        self._changed, self._sending = threading.Condition(), threading.Lock()
        self._listener, self._folder = socket.socket(socket.AF_UNIX), ""
        with suppress(OSError):
            self._folder = tempfile.mkdtemp(prefix="tensorkeel-")
            self._listener.bind(f"{self._folder}/finds")
            self._listener.listen()
            self.address = self._listener.getsockname()
            threading.Thread(target=self._serve, name="tensorkeel-line", daemon=True).start()

    def catch_up(self, sent: int) -> None:
        """Waits until so many finds have begun, since a step's orders may name their tickets."""
        with self._changed:
            self._changed.wait_for(lambda: self._begun >= sent or self._has_ended)

    def close(self) -> None:
        """Nobody can connect any more."""
        with suppress(OSError), self._listener:
            self._listener.shutdown(socket.SHUT_RDWR)
        shutil.rmtree(self._folder, ignore_errors=True)

    def _serve(self) -> None:
        def answer(found: Found) -> None:
            with self._sending, suppress(OSError):
                connection.send(found)

        try:
            with suppress(EOFError, OSError), Connection(self._listener.accept()[0].detach()) as connection:
                self.close()
                while True:
                    self._begin(connection.recv(), answer)
                    with self._changed:
                        self._begun += 1
                        self._changed.notify_all()
        finally:
            with self._changed:
                self._has_ended = True
                self._changed.notify_all()
