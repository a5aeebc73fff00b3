# Finding a prefix by its keys

[One sparse index](sparse-index.md) has since replaced this design.

Engines without sessions name blocks only by key, and must find what any host has stored, by `put` or in a session. A turn has to
stay one commit, and Harbor's 60 million session blocks must not become 60 million directory records.

## Blocks that are put

Each is a run of its own, with a replicated record (version, length, holders) in the shard of its key. This was reasoned, not measured against
runs of several blocks: those would have made a race lose or win whole runs, fetched 4 MiB to find one key, and evicted in the same steps. The price
is a record and a manifest for each block: 635 to 690 bytes a block outside the arena on `conversation`, the nodes' fixed memory included.

- Writes are logged, one entry for each shard. Lookups are not: the owner answers from its committed state, and a backup if it is silent. That is two
  messages in place of six. A stale answer names a version that has won the key, or causes a miss.
- The first absent key is looked up alone, since most searches end there. Only if it is found are the rest looked up, all at once.
- A holder that was killed and has not restarted is not *proved* dead, so its records stay. A rival that loses to it asks it, and ousts it if
  it is gone or silent for a second. Without that, every request would recompute the block and none could store it.

## Sessions: every key against anchors

Hints are soft state at the owner of a key, and name nodes, not sessions. The node that is asked compares the whole query with its manifests, and the
session's own shard confirms the match, which is what honours a free. The question is which keys get a hint.

| | no index | anchors | every key |
|---|---|---|---|
| commit | before 530e0fa | 530e0fa | ee9952a, removed in fb50acf |
| `harbor --load 0.25`: cores | 4.69 | 4.68 | did not get through set-up |
| bytes a block outside the arenas | 100.4 | 101.5 | |
| bytes sent | 915.4 MB | 915.8 MB | |
| `churn --load 0.1`, first 10 s: cores | 1.73 | 1.70 | 3.51 |
| bytes a block outside the arenas | 404 | 430 | 431 |
| bytes sent | 35.7 MB | 35.8 MB | 40.5 MB |

One run each, seed 1, on 32 cores that others were using heavily (load averages of 100 to 400). So waits are left out, and only the counts of bytes are
exact. With every key, Harbor's set-up failed at session 11,502 of 90,000 with a shard that did not answer for 5 s; the machine's load will have had a part
in that. The `churn` run with every key met a quieter machine than the other two, and nodes batch less then, so its cores overstate the gap. `turns`
was not compared: it has 100 turns a second, against 3,900 and 10,000 here.

Anchors were kept. A session has two, its first key and the first that it did not inherit, and a node announces each once however many of its
sessions share it. An ordinary turn sends nothing.

## What was considered and not built

- **Anchors at geometrically spaced positions.** Two sessions that wrote the same prompt separately and part between two anchors cannot be told apart.
  And a session that changes host would announce and retract about seven anchors: by estimate a fifth more messages at Harbor's rates.
- **Hints that name sessions.** Every fork of a prompt would put a hint at the prompt's first key, and so load its owner.

In place of spacing, anchors grow where they are needed. A lookup names four nodes. The fifth is told that its anchor is crowded, and announces its next
keys until one is rare. The same happens at a key that was also put, because hosts with that block pass it without a lookup.

An append that creates a session's first anchor waits until the hint has arrived, for 50 ms at most. Otherwise a resolve on another host could overtake it
on a link that is still being dialled. Forks do not wait, since a search reaches their anchor only after asking about the parent.

## What is not covered

A resolve by keys that hits a session always asks that session's shard, so a prompt that is hot *and* a session *and* found by keys loads one owner with a
small read for each hit. Puts and exact forks do not. Spare copies have no hints, so a session whose home is down is found by keys only where a spare lies.
