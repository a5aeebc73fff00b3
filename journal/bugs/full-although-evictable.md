# `Full` although eviction would have made room

**How it showed.** A reservation of nearly the whole arena was refused, although nothing was pinned.

**Found by.** `tensorkeel check`, with seed 18014. The independent audit of known defects reproduced it.

**Cause.** A chunk's padding was not counted among what evicting it would free.

**Fix.** Residency counts each chunk's footprint, padding included.

**Test.** `the_whole_arena_can_be_reserved_although_what_is_evicted_for_it_has_padding`.

**Cost.** Two bytes for each resident chunk.
