# Reading small fragments

**Problem.** Nearly all of `archive`'s slowest turns wake a conversation of 2,000 to 8,000 blocks, in chunks of at most 32 KiB. Each chunk is six fragments.
Each fragment cost a direct read, one after the other within its pull, a write to the stream and three reads of it. Each chunk also woke a thread, which cleared a buffer of 256 KiB.

**Changes.**

- Small records that lie within two pages of each other are read in one operation. Whatever is amiss with one is left to the ordinary read, so rot and errors are still handled in one place.
- Fragments of up to 16 KiB leave together, behind a list of their lengths. A larger one leaves alone and at once, and is not copied.
- A chunk of up to 32 KiB is put together on the control thread, as small ones from a peer's memory already were.

They were measured together. This is one pair, new first, of the first 20 s of `archive` with seed 6101, on a quiet machine of 32 cores. Nothing was missed.

| | `tail_ms` | of that, resolving | appending | `p50_ms` | the nodes' µs a turn | messages a turn |
|---|---|---|---|---|---|---|
| before (02bc6375) | 129 | 104 | 25 | 2.5 | 7,855 | 32.8 |
| after | 120 | 88 | 32 | 2.6 | 6,381 | 33.8 |

The nodes take a fifth less time. **The tail hardly moved, and is ten times its goal of 12 ms.** It is also three times [the 41 ms](reconciling-what-changed.md#against-the-release) of an earlier build, with another seed over 35 s.
Whether that is a regression is not known. Even the appends of those turns take 30 ms, so whole nodes seem to stall. The set-up writes 20 GB in under 30 s just before, which weighs more in a shorter run.

**Next.** Look at when the slow turns come, with `--turns-file`. A pull also still has at most 16 fragments however small they are, so such a context takes about a hundred pulls.
