"""What would each be a launch on a GPU."""

from collections import Counter

from torch.utils._python_dispatch import TorchDispatchMode


class Launches(TorchDispatchMode):
    """Counts the operations that move bytes."""

    def __init__(self):
        super().__init__()
        self.counts = Counter()

    def __torch_dispatch__(self, operation, types, arguments=(), options=None):
        name = operation.overloadpacket.__name__
        if any(word in name for word in ("copy", "index", "cat", "clone", "stack", "gather", "scatter")):
            self.counts[name] += 1
        return operation(*arguments, **options or {})
