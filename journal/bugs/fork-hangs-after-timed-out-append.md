# A forked child hung after an append had timed out

**How it showed.** On Python 3.11, one thread's large appends timed out while another forked. Now and then a child never returned from `os.fork()`.

**Found by.** The independent audit of the client.

**Cause.** A copying thread dropped the last reference to the caller's buffers, for which it made a Python thread state. The child inherited the lock that this takes.

**Fix.** The runtime's threads queue such buffers, and the process's next call releases them.

**Test.** `test_no_copying_thread_enters_the_interpreter` in `python/tests/test_process.py`.

**Cost.** The buffers of an append that was given up during its copy stay exported until the next call.
