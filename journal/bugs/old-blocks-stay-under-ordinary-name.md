# Blocks that an earlier release had poisoned outlived the upgrade

**How it showed.** An engine with unusual settings or changed weights had stored under an ordinary engine's namespace, which the next release kept.

**Found by.** Its author, by reading.

**Cause.** Fixes moved only the unusual engine to a new name.

**Fix.** `identity._GENERATION` is in the digest of every adapter's namespace, and has been raised.

**Test.** `test_no_adapter_finds_what_protocol_10_stored`.

**Cost.** Every engine misses its stored cache once.
