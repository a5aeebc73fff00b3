# Cutting anew evicted live chunks for dead fragments

**How it showed.** On eight hosts with full drives, `drain --evict` of one evicted half of the cache.

**Found by.** An independent tester (a model).

**Cause.** Seven hosts need another layout. Holders erased a chunk's former fragments only at their next retry, and evicted others meanwhile. Many chunks were also under way at once.

**Fix.** The node that has read back the whole new form tells the others, which erase the old at once if they know the same epoch. Chunks in two forms are limited to a small share of the drives.

**Test.** `a_drain_that_changes_the_layout_evicts_little_more_than_what_cannot_fit`: of 221 sessions 102 were left, and now about 170.

**Cost.** Small drives are cut anew more slowly. Eight groups of four lie unevenly on seven hosts, so the fullest keep four fifths of the cache and not seven eighths.

**Not fixed by it.** With this, a simulated change from 3+1 to 6+2 on full drives still lost 10 of 1,300 blocks, so `upgrade-evicts-from-warm-drives` stays open.
