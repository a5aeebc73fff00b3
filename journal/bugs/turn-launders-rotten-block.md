# A turn gave rotten bytes a valid version

**How it showed.** A bit of a put prompt flipped. A turn found it by key and appended. Another host then read the damaged bytes, and `verify` passed them.

**Found by.** The independent audit of the client.

**Cause.** The found bytes were sent as new blocks, whose versions are computed afresh.

**Fix.** The new versions are compared with those that the blocks had. If one differs, the append is a `Miss` before it is sent, and the node is told to drop the chunk.

**Test.** `test_a_turn_gives_rotten_bytes_no_new_version` in `python/tests/test_damage.py`.

**Cost.** None: no byte is hashed twice.
