"""ctypes arrays, and buffers without dimensions such as a NumPy scalar's, cannot be stored.

docs/python.md: "A block is 1 byte to 64 MiB, in any object with the buffer protocol".
Each object is put, and read back. The control is a memoryview of the first.
"""

# Seconds: 5

import ctypes
import sys

import tensorkeel as tk

array = (ctypes.c_ubyte * 16)(*range(16))
BUFFERS = {
    "control": memoryview(array),
    "ctypes array": array,
    "string buffer": ctypes.create_string_buffer(b"abc"),
    "no dimensions": memoryview(b"abcd").cast("i", []),
}
failures = []
with tk.LocalCluster(hosts=1, memory="16MiB", metadata_members=1) as cluster:
    cache = cluster.connect(0).cache("m")
    for name, buffer in BUFFERS.items():
        try:
            cache.put([name.encode()], [buffer])
            assert bytes(cache.resolve([name.encode()])[0].data) == bytes(buffer)
        except BufferError as error:
            failures.append(f"{name}: BufferError({error})")
print("; ".join(failures) or "all were stored")
sys.exit(1 if failures else 0)
