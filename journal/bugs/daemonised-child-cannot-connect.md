# A child that had closed its inherited descriptors could not connect

**How it showed.** A forked child closed what it had inherited and connected. It got `OSError`, or hung for ever.

**Found by.** The independent audit of the client.

**Cause.** The extension's runtime had Tokio's signal driver, whose pipe is global and was the parent's.

**Fix.** Only the crates that need them ask for Tokio's `signal` and `process`, and the extension links none of those.

**Test.** `test_a_child_that_closes_what_it_inherited_can_connect` in `python/tests/test_process.py`.

**Cost.** None.
