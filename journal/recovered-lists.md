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

## Tests

`stories/recovered.rs`, and `a_recovered_list_goes_after_its_time_however_much_it_is_used`. The machines' simulator now begins each generation's model from what was recovered, and requires that all of it is flagged and has a reserved name.
The judge of `check` allows a stale answer by keys after a loss, if the block has stood in its session at some time.

## What is left

- A shard that loses all three members recovers nothing, although homes still have their lists.
- The appends that the backup lacked are missed. The home has them.
- A put adopts a whole chain. If the backup had missed that chain's drop, its other branches are confirmed again too.
