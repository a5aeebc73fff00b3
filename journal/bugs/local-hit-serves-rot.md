# A local hit served rot

**How it showed.** A bit flipped in a node's memory, and a resolve on that host gave the changed block as a hit. So did a block that another engine had overwritten.

**Found by.** Its author, by reading.

**Cause.** A local hit was hashed only with `verify=True`, which streams and the adapters could not pass.

**Fix.** The client hashes every view that it gets, against versions in the index, which no engine can write. The view ends before a damaged chunk, and the node drops that.
It hashes each shard of weights when a handle first gives it. The node loads a damaged one again, and the call waits for that.

**Test.** `test_a_block_that_has_rotted_is_missed` and `test_weights_that_have_rotted_are_mended_before_they_are_given` in `python/tests/test_damage.py`.

**Cost.** Medians of nine calls from Python, in a build without LTO, on 32 cores with a load average of 12. Up to eight threads hash.

| a local hit of | unhashed | hashed |
|---|---|---|
| 16 blocks of 4 KiB | 0.1 ms | 0.1 ms |
| 2,000 blocks of 16 KiB | 0.14 ms | 2.1 ms |
| 128 blocks of 2 MiB | 0.24 ms | 13 ms |
| 128 MiB of weights | 1.9 ms, for the open alone | 10 ms |

That is about 50 ms a GiB. A version covers a whole block, so each of an engine's ranks pays that for all parts. The timeout does not bound it.
The replayer opts out, since it must see wrong bytes to count them. So the benchmarks' figures leave this cost out, and no workload was timed with it.

**Left.** Bytes can still change under a view that has been given. Only a copy could prevent that.
