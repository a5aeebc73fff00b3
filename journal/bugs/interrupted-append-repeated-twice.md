# An interrupted append that was repeated was listed twice

**How it showed.** Ctrl-C came during an append that was answered a moment later. The call raised, and repeating it added the blocks again.

**Found by.** The independent audit of the client.

**Cause.** Signals were looked for only after 50 ms without a result. The call advanced its handle, and Python raised on its return.

**Fix.** A change leaves its handle alone until the binding has looked for signals. If Python raises between that and the method's return, the handle gets its former length back.
Other threads' changes wait until then, or they would build on that length. Appends are never merged by their contents.

**Test.** The two tests whose names end in `is_safe_to_repeat`, and `test_no_other_thread_appends_behind_an_append_that_may_yet_be_interrupted`, in `python/tests/test_late_calls.py`.

**Cost.** Two small allocations for each append from Python.
