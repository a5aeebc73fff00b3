"""Names for the types of arguments and results."""

import os
from collections.abc import Callable, Mapping
from typing import Any, Literal, TypeAlias

# Anything with the buffer protocol. Before Python 3.12 no type says that, and NumPy's arrays claim none.
Buffer: TypeAlias = Any
StrPath: TypeAlias = str | os.PathLike[str]
Source: TypeAlias = StrPath | Mapping[str, Buffer]
# A name, a dtype of safetensors, a shape and the bytes.
NewTensor: TypeAlias = tuple[str, str, list[int], Buffer]
# Called with a stage, the bytes done and the bytes in all.
OnProgress: TypeAlias = Callable[[str, int, int], object]
# How a node holds a block: in memory and at home there, in memory for another node, or on the drives.
Tier: TypeAlias = Literal["home", "spare", "disk"]
