# Sound bytes that were appended again got the rotten copy

**How it showed.** A bit flipped in a stored block. The engine appended the right bytes again, and read the flipped ones back.

**Found by.** The independent audit of the client.

**Cause.** Sealing preferred a resident chunk of the same id without looking at it, and `verify` told the node nothing.

**Fix.** `Memory::seal` compares a duplicate with the resident chunk. If they differ it hashes the resident one, and quarantines it if it is rotten.
`verify` also sends the new request `Verify`, so that the block is missed from then on.

**Test.** `python/tests/test_damage.py`.

**Cost.** Storing a chunk that is resident already reads both copies once, on another thread above 256 KiB. The engines' protocol has one more request.
