# A full drive evicted too much under concurrent writes

**How it showed.** Full drives fell to 79% where 95% is meant, although nothing was freed.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** A write worked out what was lacking before it took the holder's lock. So each that arrived during an eviction evicted a 64th of the drives again.

**Fix.** It is worked out under the lock. A write that the drives refuse as full evicts only if no other has since its try, and otherwise tries again.

**Test.** `writes_that_arrive_during_an_eviction_do_not_each_repeat_it`.

**Cost.** Each write takes the lock once more.
