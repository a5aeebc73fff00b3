"""What a worker holds for one request. One thread adds to it while another copies from it."""

from collections.abc import Iterator
from threading import Condition

import tensorkeel as tk
from tensorkeel.engines.joined import Joined


class Prefix:
    """Blocks of full attention from the start, and for a hybrid the checkpoint after them, by group."""

    def __init__(self) -> None:
        self.blocks = Joined()
        self.checkpoint: dict[int, list[tk.Block]] | None = None
        self._has_ended = False
        self._changed = Condition()

    def extend(self, blocks: Joined) -> None:
        """These have arrived."""
        with self._changed:
            self.blocks.extend(blocks)
            self._changed.notify_all()

    def end(self) -> None:
        """No more will."""
        with self._changed:
            self._has_ended = True
            self._changed.notify_all()

    def pages_of_checkpoint(self, group: int) -> list[tk.Block]:
        """It arrives last. Raises `tk.Miss` if it never does."""
        with self._changed:
            self._changed.wait_for(lambda: self._has_ended)
        if self.checkpoint is None:
            raise tk.Miss("the checkpoint has not arrived")
        return self.checkpoint[group]

    def batches(self, first: int, end: int) -> Iterator[list[tk.Block]]:
        """The blocks of these positions as they arrive. Raises `tk.Miss` if some never do."""
        while first < end:
            with self._changed:
                while len(self.blocks) <= first and not self._has_ended:
                    self._changed.wait()
                batch = self.blocks[first:end]
            if not batch:
                raise tk.Miss(f"only {len(self.blocks)} of {end} blocks have arrived")
            first += len(batch)
            yield batch
