# A chain's new home released what it lacked

**How it showed.** A put continued a chain on another host while the former home stalled. The only copy became a spare, and a later drain left it behind.

**Found by.** The independent audit of chains and keys.

**Cause.** A chain counted as whole once nothing was being fetched, even if the fetch had failed.

**Fix.** The home settles only once each former home has denied having the absent chunks, or is proved dead. It fetches what they have, and otherwise asks again after pauses that double.

**Test.** `a_chains_new_home_releases_the_former_only_once_it_has_its_blocks` in `cluster/holders.rs`.

**Cost.** A former home keeps its copy for as long as the new one has no room for it. A chain with holes takes a question and a read more to settle.
