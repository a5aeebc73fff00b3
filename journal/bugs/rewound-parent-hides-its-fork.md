# A fork's inherited blocks are not found by keys once its parent is truncated

**How it shows.** Sessions on five hosts share a prompt. One is forked to a sixth host, and then truncated to the prompt. A search finds one of the ten blocks that the fork has inherited. Reading the fork by name gives them all.

**Found by.** An independent tester of the core, in 1 of 159 random searches on eight hosts.

**Cause.** A fork is indexed only at its first key and at its first own key. The first is crowded, and a search asks for a whole crowd only at the key where it has stopped. The documents except a parent that is freed, but not one that is cut.

| option | cost | outcome |
|---|---|---|
| The search also asks the crowd of a key that it has passed | Every new conversation with a popular prompt asks every host in vain | Not built |
| A fork goes on from key to key until one is rare, as other sessions do | A context of 11,000 blocks that is forked onto 1,000 hosts has 11 million entries | Not built |
| It goes on from chunk to chunk, and then from key to key in the last crowded chunk | At most 235 entries for each host of that context, if its chunks are full | **Built** |

The first keys of chunks are in the record, so that step reads nothing from the drives. The second step is needed when the prompt ends in the middle of a chunk.

**Test.** `what_a_fork_has_inherited_is_found_after_its_parent_is_cut_although_many_hosts_have_the_prompt` in `stories/keys.rs`. It found 2 of 10 blocks before.

**What is left.** If forks of the lost parent are themselves on over four hosts, only the last of their crowded chunks has every key indexed.
A query that ends within an earlier chunk is led to the first four hosts of that chunk's first key. If all of those part from it inside the chunk, it misses under 64 blocks.

**Cost.** Each host with forks of a popular prompt has up to 63 more entries for it, and one for each chunk. Ordinary turns send nothing more.
