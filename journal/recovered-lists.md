# Recovering a lost shard's lists

## The problem

With 6+2, `losses` wipes two of twelve hosts at a time, so no chunk should be lost. It still missed 0.22% and 0.42% of its blocks.
A shard has an owner and two backups, and 24 of the 66 pairs of hosts are some owner and one of its backups. When such a pair came back empty, four of 48 shards began again empty.
The drives then erased those sessions' chunks within seconds, as unlisted. The third member had had nearly every list all along.

That member cannot simply go on. An entry commits on the owner and *either* backup, so it may lack acknowledged appends, truncates and frees.

## The design

The next generation begins with the lone backup's records, each flagged, and with a lifetime of an hour that no use lengthens. The token still needs proof of death.

- **A session's list moves to a reserved name** in the same slot. Its own name is absent, so every confirmed call behaves as it did after a loss.
  To marks, drops, drains and the index of keys, the list is an ordinary record.
- **A chain keeps its name and incarnation,** since links, hints and drops name those. A put that extends it or branches from it clears the flag.
- **A turn needs no new call.** Its session is empty, so it goes on by keys. The open makes its node the home of the recovered list, so the search needs no hint.
- **Adoption writes nothing.** The append names the chunks where they lie, and keeps their stripes.
- **Holders pass their bytes** from the lost copy to a copy of the recovered list, so this works without drives too.
- **A free goes to both backups at once,** and still waits for one. Otherwise the batched backup would lack the frees of the last 60 ms in every second loss.

| option | why not |
|---|---|
| Commit on both backups | One failure would stop frees until etcd had recorded a new group |
| Five members | Twice the messages for every turn, and three hosts then do the same harm |
| Keep the name, and flag the record | An open must begin empty and would displace it. Every reader of records would have to know the flag, and one that forgot would confirm a freed list |
| Adopt the whole list in the turn's open | The open has no prompt, so it would confirm blocks that had been cut or freed |
| Rebuild lists from the fragments' labels | It reads every drive, and the labels know nothing of cuts, forks or frees |
| Recover from a lone backup's saved state too | That may be of any age, and "no older state ever comes back" is promised |
| Recover the links | Their chains' holders claim them again already |

Only the chosen design was built.

## Wrong turns

- **The drives erased every recovered session in three seconds.** A mark's key is a hash of the record's name, and must begin with its slot. The reserved name had another hash.
  A recovered list now has its session's key, so holders see no change at all.
- **The home dropped its bytes before it could pass them on.** Its question from during the outage was the first that the new generation answered, with "missing". A reply from a later generation now starts the check again.
- **One unconfirmed put cost a turn its whole list.** The search went on from 4,882 recovered blocks into those that the turn had put during the outage. A turn refuses a view with any unconfirmed block.
  The search now ends before such a block. Those puts were bound to the lost session, which counts as unbound. But the shard's answer to a hit left that rule out.
  So the first turn missed them, 31 times of 32 on real processes, and a sweep bound them just after it. The story had retried until it passed. `the_first_turn_long_after_a_loss_finds_what_was_put_during_the_outage` does not.

## Measured

`losses`, seed 7304, on a machine of 32 cores: **one run of each**. The second and the third wipe each lose four shards. The runs waited 63 to 138 s for their processors, and other changes lie between the two commits.

| code | `tail_ms` | `miss_ratio` | failed turns | blocks missed after the first, second and third wipe |
|---|---|---|---|---|
| c8293554, before | 6,207 | 0.0126 | 0 | 53; 138,189; 107,429 |
| with recovery | 6,335 | 0.0094 | 0 | 29; 97,780; 86,058 |
| the same, by keys | 10,846 | 0.0365 | 0 | 872; 262,713; 439,364 |

These were before the last of the fixes above. **The goal of 0.0002 and 700 ms is missed by far, and lost lists were the smaller cause.**

A script then played the same trace in the simulator, at a quarter of the sizes and rates. Computing takes no time there, and its tail leaves out recomputation.

| wipes | played | missed | tail |
|---|---|---|---|
| all three | 120 s | 81,987 of 19.6 million, 0.42% | 1,513 ms |
| only the pair of the second, at 20 s | 55 s | 5,855 of 8.5 million, of which 5,050 in that one turn | 423 ms |
| the same, with the last fix | 33 s | 831 of 4.9 million, 0.017% | 495 ms |

The last run ends a second after the shards' return, so it has few adoptions. In the run before it, the next 22 s missed 145 blocks.

So a wipe that loses shards now costs little if the drives were whole before it. With three, most misses are in the middle of sessions whose turns never fell back.
The hosts that had returned had only 65 to 92% of their peers' fragments at the next wipe. So the likely cause is that repair takes longer than the 30 s between wipes. No single chunk was traced.
By keys, over half of the misses are marked as shed. A chain whose shard is down is found only by a host that has a copy.

## Tests

`stories/recovered.rs`, and `a_recovered_list_goes_after_its_time_however_much_it_is_used`. The machines' simulator now begins each generation's model from what was recovered, and requires that all of it is flagged and has a reserved name.
Its search for an order must also find a moment of the lost generation at which the session had exactly that list. Comparing with the backup's state would have trusted the product again.

The judge of `check` at first excused every stale answer by keys after any loss. It now wants a block from before the loss, which was put or which a session of that shard may have listed.
After a free or a first append in the new generation, the list must be gone. Doctored records show each rule, except that of the append.

## Listing them

`sessions` hid recovered lists, so freeing all that it gave left them for an hour. It now gives their reserved names, which `free` accepts and no other call does.
The session's own name would read better, but a record keeps only its hash, and a field for it would enlarge every record.

## What is left

- A shard that loses all three members recovers nothing, although homes still have their lists.
- A turn whose put begins in the shard that is down stays unsaved, and so do its next turns, until that shard is back.
- The appends that the backup lacked are missed. The home has them.

This design let a lone backup undo acknowledged removals. They now [wait for both backups](bugs/recovery-undoes-a-drop.md).
