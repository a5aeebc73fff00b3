# What a killed host had yet to write was never written

**How it showed.** A session was appended to and moved, and its first host was killed. It took 20 more turns without a miss. After a clean stop of the whole cluster, all 21 blocks were missed.

**Found by.** An independent tester of the core.

**Cause.** Only the appending process queued a chunk. No later home wrote what it had and the drives lacked.

**Fix.** When a node ends or loses its shards, each home that lists it as a holder tells the drives' holders of its references again, and writes what they lack and it has in memory (`sessions::unwritten`).
So does a node that gains a session from a home that is gone, its own earlier life included.

**Test.** The first three in `disks::dead_homes`.

**Cost.** A search in the background for each such session. Chunks that full drives had evicted are written again on those occasions, within the write budget.

**What is left.** A chunk that only a spare copy has is not written until the session is opened.
