"""How long a caller would wait for blocks, rather than recompute them."""

import math
from dataclasses import dataclass


@dataclass(frozen=True)
class FetchLimit:
    """What a fetch is worth, in seconds: ``base``, and ``per_block`` for each block that it saves.

    ``max`` bounds that, and is the whole limit if it is given alone.
    """

    max: float
    base: float = math.inf
    per_block: float = 0.0

    def __post_init__(self) -> None:
        if not all(seconds >= 0 for seconds in (self.max, self.base, self.per_block)):
            raise ValueError(f"{self} has a time that is not zero or more")
