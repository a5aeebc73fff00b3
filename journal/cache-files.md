# The cache's files

A host's disk tier holds records of 200 B to 65 MiB, which are removed in no useful order. Four needs pull against each other:

- Wear may be 1.4 times the appended bytes, and parity takes 1.33. That leaves 5% for padding, indexes and erasure.
- A start must find everything quickly after a kill, with no `fsync`.
- Removed records must leave the file in a stated time.
- The heap may spend about 60 B on a record.

## Options

Only the last was built. The others' figures are estimates.

| | why not |
|---|---|
| A file for each record | A page and an inode for 300 B, and no bound on the total |
| A log with a cleaner | Moves live records: at 80% full and random removal, wear is near 2.7 |
| Extents, with an index page written for each call | 4 KiB a call is 4% at 100 KiB and 27% at 15 KiB |
| Extents with headers and no index | A start reads a page for each record: 5 s for 2 GiB of 15 KiB records at 109 MB/s |
| `foyer` | Copies, indexes and hashes again, and erases nothing |
| **Segments whose holes are refilled, each with a summary** | |

The choice is F2FS's threaded logging. Records never move. One that does not fit a hole is cut into pieces, each with its own header.

## A summary is only a cache of a scan

Every piece describes itself, so scanning a segment always gives the truth. The summary saves that scan. It is discarded before the segment changes and
written afterwards, so there is no journal, and no state in which it lies. A torn or rotten summary costs one scan of 4 MiB.

Discarding is also what marks a segment as changing, so that mark costs no write. `SEEK_DATA` tells an empty segment from one without a summary.
Segments of very small records have no summary: it would be a third of their size, which is more wear than the scan is worth.

There is no superblock, because one flipped bit in it would lose the drive. The file's name holds the owner's fingerprint and the salt of all checksums.

**What this rests on.** After a power loss, ext4 and XFS replay hole punches and first writes in the order in which they completed. On a file system that does not,
a start may list a record that is gone. Reading it is then a miss, since every read checks the piece. The tests cut the power at every page and every discard, in order.
They do not reorder, and real power was not cut.

## Erasure

Erasure starts within 5 s of a removal. Pages that hold nothing else are punched out and allocated again, which writes nothing. Whether the flash forgets them
is up to the file system: it needs the `discard` mount option, or `fstrim`. Shared pages are rewritten, and so is the segment's summary. Both count as wear.
Records of 8 KiB or more therefore start on a page of their own, for half a page of padding on average.

## Measured

`cargo run --release -p tensorkeel-disk --example cache_files`, on a virtual disk under ext4, with labels of 48 B and a load average above 100.

| record | file | filled | wear | heap a record | start after a kill |
|---|---|---|---|---|---|
| 1.4 MiB | 2 GiB | 96.8% | 1.004 | | 33 ms |
| 15 KiB | 2 GiB | 90.8% | 1.074 | 67 B, buffers included | 0.5 s at 109 MB/s, for 19 MB |
| 300 B, 219 a call | 256 MiB | 72.6% | 1.40 | 51 B | 1 s, for a whole scan |

Four threads read 1.78 GB/s, where `dd` with `iflag=direct` read 1.7 and one thread 1.15. Under a cap of 109 MB/s, four threads got 108 and one 98.
A file of 15 TB has 0.9 million segments of 16 MiB, which sixteen threads should survey in about ten seconds. That was not run.

## A wrong guess

At first a write failed only when no gap was left. Records of 15 KiB then filled 96% of the file, but wear rose from 1.07 to 1.28: the last 5% went into the
padding of the others, seventeen pages for each record. A cache is always full, so that would have been its usual state. Gaps inside pages are now
used only while they make up a tenth of the file.

## The rate

The links' shaper became a crate of its own, and drives use it unchanged. Each operation is one of its pieces: 52 KiB at 109 MB/s.

## Found by reading

`SEEK_DATA` walks every unwritten extent up to the next data. Asking it once for each segment of a fresh file would have been quadratic, which 2 GiB hides.
A start now jumps to its answer, and a write does not ask about an empty segment.
