# Some buffers were refused

**How it showed.** Storing a ctypes array, or a buffer without dimensions, raised `BufferError`.

**Found by.** The independent audit of the client saw it once, and that of chains and keys reproduced it.

**Cause.** PyO3 refuses a buffer that gives no strides or no shape.

**Fix.** Such an object is taken through a `memoryview` that is cast to bytes, or else copied.

**Test.** `test_buffers_without_strides_or_dimensions_are_stored` in `python/tests/test_keys.py`.

**Cost.** None.
