# What a long session's turn sends

`cache.turn` opens its session at every turn, and the reply listed every chunk: 132 kB at 3,900 chunks.

## An open brings only what its host lacks

The open now carries the number and the digest of the chunks that the local copy lists. If the record begins with those, the reply leaves them out, and the node puts them back before anything reads it.
A copy that has diverged gets the whole list. The story in `long_sessions.rs` holds an open of 1,000 chunks to under 8 bytes a chunk, with all other traffic of that moment.

Comparing epochs and lengths would need no pass over the list. But a chunk can be replaced in place within an epoch, and each later kind of edit would have to remember the rule. A digest cannot be wrong.
It costs a pass over 48 bytes a chunk on the sender and on each replica, which was not timed.

## 262,144 keys in a call

The first attempt also raised the frame to 80 MiB, for keys of 256 bytes. In one run with such keys, on a debugging build and a busy machine, four shards were taken over and the search found nothing.
So the keys of a call keep their old bound of 16 MiB together, and the frame its 32 MiB.

## What is left

- A turn at home still makes two commits. Its open fences earlier handles, and confirms that no other host has taken the session. Leaving it out needs another way to do both.
- A search by keys still names every key, and a resolve still pins every chunk.
