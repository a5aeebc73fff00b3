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

## A search sends only the keys that it adds

Eight ranks of 62,500 keys sent 16 MB a turn, and the node decoded and compared all of it.

| option | why not |
|---|---|
| The node remembers the answer, and the client searches for the rest. Not built | A session's blocks are found only at their positions, a put needs the whole prefix that it follows, and a remembered answer can outlast a free |
| One rank sends the keys, and the others a digest. Not built | It leaves 2 MB a turn, and gains an only rank nothing |
| **The node remembers the question** | |

The client sends a digest for each 256 keys, and the keys after the last. The node restores the list from an earlier search, or says how much it lacks. So the client keeps no state,
and nothing below the dispatcher changes. Other ranks wait while one sends what was lacking. Ranks then hold the same list, so comparing their searches takes no pass.

## Ranks share a view

A session's resolve makes six passes over its chunks, and each rank made them. Waiting for all ranks, as searches do, would delay a turn at home by up to 5 ms.
Instead a later rank is given the first one's view, if that is still pinned and the copy has not changed.

## Keys are one string

The Python client made an object for each key, and copied those twice. It now copies the list's bytes once, end to end.
Remembering a list by the identity of its items would be quicker in the benchmark alone: an engine's worker gets new objects with every request.

## What it gains

`bench/long_turns.py`: eight ranks of 62,500 keys, in milliseconds of processor time a turn. Three alternating runs on a quiet machine of 32 cores, against commit 7253b84f.

| | before | after | one rank, after (one run) | aim |
|---|---|---|---|---|
| node, session at home | 4.3 to 4.6 | 2.9 to 3.0 | 1.1 | 1 |
| node, by keys at home | 24.4 to 25.5 | 3.4 to 3.6 | 2.1 | 1 |
| node, session on a new host | 60 to 63 | 54 to 62 | 68 | 60 |
| node, by keys on a new host | 114 to 117 | 64 to 71 | 76 | 60 |
| all clients, session at home | 42 to 43 | 17.4 to 18.5 | 2.2 | 3 |
| all clients, by keys at home | 51 to 54 | 12.9 to 13.5 | 1.5 | 3 |

The node's gain in a session is from shared views alone, and by keys from the digests alone. The clients' gain in a session is from the string of keys alone.
The aims at home are missed. The node's largest entries in a profile are now the kernel's, for waking and being woken by eight processes. A client spends most of its time reading and comparing keys.
The compiler had turned their fixed-length copy and comparison into calls. That was changed afterwards, and not timed.

## The adapters made an object of every block

The benchmark left out the code around those calls. With it (`--adapter`), a turn at home took the ranks 659 ms, and not 17. `Context` made a `Block`, its key and a view of its bytes
for each of 62,500 blocks, with the GIL held, only to check them. At home the engine then loads none. Each of vLLM's workers also unpickled 62,500 keys.

Sizes are now checked in one native pass, and a block becomes an object when it is loaded. vLLM's scheduler packs the keys once, as a `tk.Keys`. That packing is not in these figures.

| all clients at home, ms, on a quiet machine of 32 cores | session | by keys | runs |
|---|---|---|---|
| the adapters' code before | 659 | 608, on a busy machine | 1 |
| with no object for a block | 70 | 63 | 1 |
| and packed keys | 13.8 to 15.6 | 9.6 to 10.5 | 3 |
| the bare client, with a list | 16.2 | 12.4 | 1 |
| the bare client, unpickling packed keys | 10.3 | 6.6 | 1 |

The node was not changed. In these runs it took 2.8 to 3.9 ms at home, and 57 to 75 on a new host, apart from those with slow clients.

The aim of 3 ms is still missed. A rank's two largest items are now copying 2 MB of keys out of the pickle, and comparing them with 4 MB of manifests.
Eight ranks thus touch about 64 MB, so no pass over all keys can meet the aim. These were not built:

| option | what it costs |
|---|---|
| Compare only the last key | It is right only where a key stands for its whole prefix, which a turn does not demand |
| Send a worker only the keys that a conversation adds | Scheduler and workers must agree on which lists they remember |

## A turn at home still makes two commits

An open takes effect at one moment, confirmed by the owner and a backup. That is what keeps a turn from serving a freed session as current, and from being superseded by an open that came before it.
None of these was built:

| option | what it costs |
|---|---|
| Trust the local copy, and let the append confirm it | While a notice is lost or on its way, a turn serves freed blocks unmarked, and then loses its new ones to `Moved` |
| The same, and open again on `Moved` | An earlier turn could take the session back from a later one |
| Ask the owner without logging | A deposed owner answers too. Asking its backup as well takes the messages of a commit |
| A lease for each home | Every free and every open elsewhere would wait for the home, or for a clock |

## What is left

- The node still compares every key of a search with the manifests, once for all ranks, and an open and an append each pass over the session's chunks.
- A client must read each key that it is given. A load still makes a tensor of each block to learn its address.
