# An engine can rewrite others' blocks

**How it shows.** One engine maps the arena's descriptor for writing, and changes another tenant's block.

**Found by.** Its author, by reading.

**Cause.** Engines write new blocks in place, and a descriptor is writable for a whole file or not at all.

**Fix, in part.** [Hits are hashed](local-hit-serves-rot.md), so a block that was changed before its resolve is a miss. A change after that still shows in the view, and XXH3 does not stop a forger.

**Test.** That of the hashing, which changes the arena through such a descriptor. `known_issues/engine-can-rewrite-others-blocks.py` shows the rest.

The library's own mappings are already read-only outside the caller's reservation. These were weighed for the descriptor, and none was built for this bug:

| considered | why not |
|---|---|
| A read-only descriptor, and a writable one only during an append | An engine can keep that one |
| A file for each reservation | Every reader would need a mapping for each append, which exceeds `vm.max_map_count`, and the arena could not be registered with a device |
| Seal the arena, and have the node copy every write | It works, and [was measured](../writing-in-place.md) at 1.3 to 1.7 times a large append's time. It replaces the whole write path, also of ranks. It is the fix left to make |
