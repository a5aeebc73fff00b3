# One engine's stray write changed another engine's block

**How it showed.** A process that had appended once flipped a byte in a writable mapping of its own. Another engine's resolve then served the changed block, since a local hit is not hashed.

**Found by.** A review that used the layer as its users would. The documents admitted it, but the promise of right bytes has no such exception.

**Cause.** Each connection kept the whole arena mapped writable, to copy new blocks in. That was often the largest writable range of an engine's address space. Forked children inherited it.

**Fix.** That mapping is gone. Blocks are written with `pwritev`, except for the huge pages that lie wholly inside one reservation. Those are mapped writable until its last writer has ended.
[Writing in place](../writing-in-place.md#without-a-writable-mapping) has the options and their costs.

| writer | now |
|---|---|
| appends, puts and turns of over 64 KiB | `memory::filler`, which is the only writer in an engine |
| smaller ones, and publishes | travel on a socket |
| views, DLPack, `arena()`, joined shards of weights | were read-only already. No call hands out a writable buffer |
| `engines/dma.py` and `pages.py` | register the read-only mapping with the driver's read-only flag, and copy out of the device into the engine's own memory |
| a call that has timed out or was dropped | its threads keep the reservation until they end. The mapping goes before the reservation is given back |
| a child that is forked during a copy | the mapping is marked `MADV_DONTFORK` before any of it becomes writable |
| a `write` to a stale descriptor whose number the arena's now has | used to land at offset 0. The position is now at the end of a file that cannot grow, so it fails |

**The digest** is still of the stored bytes, even if the caller changes its buffer meanwhile. What `pwritev` has written is hashed from the read-only mapping. What is mapped is hashed from the copy, as before.

**What the fix could have bred.**

- `pwritev` holds the file's lock while it reads its source. A source that is a mapping of a slow file would have made every engine of the node wait, so each page is touched first.
- `RLIMIT_FSIZE` binds `pwritev` and not a mapping, and the kernel answers with `SIGXFSZ`. A limit below the arena's size now gives `Denied`, and names the cure.
- If the mapping cannot be made, for want of addresses, all is written with `pwritev`.

**Still possible.** A stray write during an engine's own copy can change those new blocks, as it could change their source. An engine that sets out to can map the descriptor again.

**Tests.** `crates/memory/tests/filler.rs` and `python/tests/test_stray_writes.py`.

**An independent attempt.** Three processes of two threads made 10,000 writes of odd sizes up to 12 MiB. 1,200 timed out, 650 were cancelled, and 1,500 were followed by a copy of their own views.
One process was stopped 193 times meanwhile, and another's put then took 90 ms at most. All 35,000 blocks that were read back were right.
None of 507 forked children had a writable mapping, and a child that drops what it inherited keeps its own mappings.
