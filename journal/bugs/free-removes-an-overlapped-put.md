# A free removes a put that another has run into

**How it shows.** Keys 1 to 4 are put for a session on one host, and keys 0 to 2 for none on another. After the free only keys 1 and 2 are left. It costs a miss.

**Found by.** An independent tester of earlier fixes.

**Cause.** A put asks the directory only about the first key of each piece that it stores. It compares the later ones only with what its own host has, so the other chain is never detached.

The second put loses none of its own blocks, and no block is wrong.

**Fix, in part.** A [blind put](overlapping-put-not-found-at-once.md#puts-that-say-nothing-of-what-they-follow) tells the owners of all its keys anyway. They now answer with the other chains that have them, and the put detaches those that are for a session.
It has stored its blocks by then, so a silent shard fails nothing. `a_free_leaves_a_put_that_another_host_has_run_into` tests it.

An expected put asks nobody. The free then removes blocks 3 and 4, which were put for the freed session alone. The promise was narrowed to say that, since none of these would do:

| considered | why not |
|---|---|
| Every put looks up all of its keys | A message to each key's owner, and a wait for all of them: [the load](../chains.md#where-hints-are-kept) that chains exist to avoid. Any shard that is down would then hold up or fail every long put |
| The free looks up the chain's keys, and keeps it if another chain has any | Hints come up to a second late, so that passes only for old puts. They also outlast their chains by minutes, and do not say for whom a put was. A free would then leave blocks that it must remove, which is worse than a miss |
| An owner that gets a second hint for a key detaches the first chain | It is as late, and does not know either whether both puts were for one session |

[An overlapping put that is not found at once](overlapping-put-not-found-at-once.md) has the same root: only a put's first key has a link.
