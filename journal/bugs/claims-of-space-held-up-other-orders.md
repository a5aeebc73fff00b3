# Claims of space held up other orders

**How it showed.** The first two came with [the claims](parts-of-repairs-filled-every-disk.md).

1. A publisher of 200 MiB was stopped after 120, on a disk of 300. A repair and a publish of one byte then waited for 119 s, and so did repairs that were bound for other hosts.
2. A publish got `Full` while another order was writing the very same shards.
3. Sixty repairs that fitted nowhere kept ten on one copy for 100 s, although those needed no room.

**Found by.** An independent tester of that fix.

**Cause.** What an order had written counted twice, in `statvfs` and in its claim, and the wait for a claim had no end.
Blobs count as present only once their batch is flushed, so those that were on their way counted as missing.
Whenever a node without room was asked again, the same placement groups went first, and their refusal had it passed over for the rest.

**Fix.** A claim names its blobs and shrinks with each write. It grows back before an unfinished file is removed.
An order waits if it would fit but for orders that are advancing, counting the blobs that those bring. One that has not advanced for 5 s keeps its claim, but is not waited for: the answer is `NoRoom`.
A repairer first tries the placement groups that have gone longest without a refusal. No file is deleted.

**Test.** Three in `saves/disk/space.rs`, and `placement_groups_that_were_refused_are_tried_after_the_others`.

**Cost.** A lock for each write. For up to 120 s a stalled publisher keeps the space that it has yet to write, so a publish that needs that space goes elsewhere or gets `Full`, even if it has the same shards.
A repair that is refused for that reason waits for `repair_after`. An independent tester of the fix measured 29 s on one copy, where it was 2 s.
On a file system whose `statvfs` lags behind writes, a claim shrinks early, and an order may meet a full disk.

**What is left.** Repairs that fit nowhere still take their turns, up to 16 for each `repair_after`. So many of them delay a larger one that needs no room by some of those periods.
An order that does not fit beside a slow one waits for as long as that advances.
