# A load that waited for a damaged shard held up the version's sound ones

**How it showed.** The first of two shards had rotted on both holders, and an engine waited for it. Another engine on that node asked only for the second, and got `Unavailable`. Once the first had given up, it loaded at once.

**Found by.** Two independent testers.

**Cause.** A node has one feed from each holder, with its shards in order. A holder ends the feed at the first that it lacks, and every retry began there.

**Fix.** A feed says at which shard it ended. Once holders have lacked a shard twice, it goes last in that node's feeds. Several such shards take turns.

| other options | why not |
|---|---|
| Move a shard back the first time that anybody lacks it | A wiped holder or a parent that has evicted it is common, and the row behind waits for the shards in their usual order |
| The sender skips what it lacks, and goes on | It changes the wire, and a feed would have to end half done |
| A feed for each shard | A thread and a stream for each of up to 16,384 |

**Test.** `loads_that_wait_for_a_shard_that_is_damaged_everywhere_hold_up_no_other`, on holders and other hosts at once.

**Cost.** The sound shards wait for two failed feeds, and a host in a broadcast chain for its turn at the front.
