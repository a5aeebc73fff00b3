# Every rank hashed the whole model

**How it showed.** Eight processes that started together read a folder 8 times. Now they read it 1.0 times.

**Found by.** A review of the adapters.

**Cause.** A hash was remembered only once it was complete, and ranks start together.

**Fix.** `engines.single_flight`: one process takes a lock and hashes, and the others wait.

A lock around each remembered hash was the first idea. But files with whole-second times, as in an image, are never remembered, since the next image may look the same. Their ranks would have taken turns, and so eight times as long.
So the holder removes the lock's name and then writes the result into that file. Only those that opened it meanwhile can read it, and nothing outlives them. One lock covers all large files, so a rank that comes a little late misses none.

A holder that dies leaves an empty file, and the next one hashes. One that is paused is waited for only as long as 100 MB/s would take, and a minute.

**Tests.** `python/tests/test_single_flight.py`.

**What stays.** Where the cache's folder cannot be written, each rank hashes.
