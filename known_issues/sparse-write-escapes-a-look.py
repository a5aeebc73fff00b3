"""A write through `.data` to a few elements within a row escapes the quick look before a store.

The look reads the start of every row, the top of every column, and 16 MiB more. An engine goes on storing
under its old weights' name until that audit reaches the element, or until its next flush or update.
"""

# Seconds: 20
# Needs: engines

import torch
from scene import exit_with
from tensorkeel.engines.fingerprints import Watch


def main():
    watch = Watch(model := torch.nn.Linear(4096, 4096))
    model.weight.data[3001, 77] = 1000
    is_seen = watch.has_changed()
    print(f"the next look saw the write: {is_seen}")
    return int(not is_seen)


if __name__ == "__main__":
    exit_with(main)
