"""What would each be a launch on a GPU."""

from collections import Counter
from unittest.mock import patch

from tensorkeel.engines import dma
from torch.utils._python_dispatch import TorchDispatchMode


class Launches(TorchDispatchMode):
    """Counts the operations that move bytes, as if the arena were one part.

    A copy is also cut where a part ends, which depends on where the kernel has mapped the arena.
    """

    __module__ = "tensorkeel"  # Under a stranger's mode, a transformers model shares nothing.

    def __init__(self):
        super().__init__()
        self.counts = Counter()
        self._one_part = patch.object(dma, "PART_BYTES", 1 << 63)

    def __enter__(self):
        self._one_part.start()
        return super().__enter__()

    def __exit__(self, *error):
        self._one_part.stop()
        return super().__exit__(*error)

    def __torch_dispatch__(self, operation, types, arguments=(), options=None):
        name = operation.overloadpacket.__name__
        if any(word in name for word in ("copy", "index", "cat", "clone", "stack", "gather", "scatter")):
            self.counts[name] += 1
        return operation(*arguments, **options or {})
