# A block that fitted between no views evicted everything

**How it showed.** Fifteen small views lay scattered over 128 MiB. A block of 16 MiB got `Full`, after every idle session had been evicted for it.

**Found by.** The independent audit of the client saw it once, and that of chains and keys reproduced it.

**Cause.** Residency asked whether enough bytes could be freed, and not whether they would leave a hole.

**Fix.** Before the first only copy goes, the arena works out whether evicting would make holes for the request's largest blocks. It follows the order of eviction, and stops as soon as that is so.

**Tests.** `tight_memory::a_block_that_fits_between_no_views_evicts_nothing`, and `it_foresees_what_would_fit`, which compares the forecast with the allocator.

**Limits.** Smaller blocks of the same call count only by their bytes, and so do weights, which are placed in pieces. The simulator's chunks do not say where they lie, so it does not run this check.

**Cost.** An eviction of only copies looks at its victims' blocks once more. A refusal looks at all blocks.
