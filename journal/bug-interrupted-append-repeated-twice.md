# An interrupted append that was repeated was listed twice

**How it showed.** Ctrl-C came during an append that was answered a moment later. The call raised, and repeating it added the blocks again.

**Cause.** Signals were looked for only after 50 ms without a result. The call advanced its handle, and Python raised on its return.

**Fix.** A change leaves its handle alone until the binding has looked for signals. If Python raises between that and the method's return, the handle gets its former length back.
Appends are never merged by their contents.

**Test.** The two tests whose names end in `is_safe_to_repeat`, in `python/tests/test_late_calls.py`.

**Cost.** Two small allocations for each append from Python.
