# A load that waits for a damaged shard holds up the version's sound ones (open)

**How it shows.** The first of two shards has rotted on both holders, and an engine waits for it. Another engine on that node asks only for the second, and gets `Unavailable`. Once the first has given up, it loads at once.

**Found by.** Two independent testers.

**Cause.** By reading, a node has one feed from each holder, with its shards in order. A holder ends the feed at the first that it lacks, and every retry begins there.

**No fix was tried.** The next feed could ask last for what the holder has lacked. The hosts behind in a broadcast chain rely on that order.

**Test.** `known_issues/damaged-shard-holds-up-others.py`.

**Cost.** None, since nothing was changed.
