# An etcd that had gone backwards was accepted if it repeated a record, or if its witnesses were killed

**How it showed.** etcd forgot a token, a rival was issued the same epoch, and the first owner went on using that etcd. Or it forgot an acknowledged drain, all nodes were killed within 5 s, and all accepted it.

**Found by.** Not recorded.

**Cause.** A node knew a history only by revisions and records, which another history can repeat. And it noted them on disk every 5 s.

**Fix.** Every write is signed: it also writes `history/<writer>`, a key that its process has chosen at random. Every request demands that the key of the latest write that its node has seen is no older than that write.
Only that writer could make it so in another history, and its own requests fail there. A writer whose write was not answered takes a new key. Keys are [deleted only with a record of that](../hosts-that-leave.md#signatures), so an etcd that has lost nothing cannot fail the check.
A node notes the signature in `watermark.note` before it uses a token, from a swap or from its watch, and before it acknowledges a drain or a change of the rules. The check of the last shard record is gone, since this covers it.

**Test.** `a_store_is_refused_although_it_has_issued_a_forgotten_token_again` and `what_a_node_acknowledges_or_acts_on_is_noted_on_its_disk_first`, in `crates/catalog/tests/etcd`.

**Cost.** Two or three more puts in each write, and a read in each request. A key of about 100 bytes for each process that has written, up to 2^20 of them. One `fdatasync` on each node for each batch of changes to the map.
A takeover waits for one, for up to 100 ms. A node that has written to an old etcd now always refuses the one that was left, because that lacks its write.

**A bug of this fix.** In `watermark` the signature at first took the place of the last shard record, which has the same shape. So a node with an older file demanded a key that nobody had written, and had the whole cluster refuse a healthy etcd.
The old fields now keep their place: `the_last_shard_in_a_mark_from_before_signatures_is_not_taken_for_one`.

## The argument that nothing more could be done was wrong

This entry used to say: if no witness is left and no disk took a note, all is as if the write had never been made; waiting for the disk would rule that out, but a host whose disk has failed could then neither hand over a shard nor be drained.
So a token waited 0.1 s for its note, and a change 1 s. A second reader checked that, against the code.

| claim | verdict |
|---|---|
| A loss can be found only by somebody who remembers | True. Two runs with the same disks and the same etcd cannot be told apart |
| All is as if the write had never been made | False. The operator has been told "drained" or "saved", and an engine holds a handle under the token. That is the harm, and it is ours to withhold |
| It takes a disk that is wiped, rolled back or unable to write | Too narrow. A slow one and a power cut were enough. And a note that *failed* counted as made, so it was not tried again when the disk recovered |
| Waiting would strand a host whose disk has failed | Only if it must be that host's disk. Any node's will do |
| Every node that watches is a witness | Only for members, shards and rules. Of an alias, the only witnesses were the node that acknowledged it and the version's holders |

**Fix.** No token reaches the directory, and no change is acknowledged, until some disk has the note. After 0.1 s a node asks three others at a time (`witnesses`).
Each first checks that etcd has that write, so no message can make a node refuse a healthy store. If none has answered in 5 s, a change gives `Unconfirmed`, and a swap counts as unanswered.
The watch then holds back the shards and still passes the members, or a cluster without a working disk could never hear of a new host that has one. A failed note is tried again every second, and counts only beside a watermark.

| other options | why not |
|---|---|
| Wait for the node's own disk alone | It strands that host, as the old argument said |
| Withhold only acknowledgements, and let tokens go | Promise 3 would still rest on a timer |
| A random number in each token | It tells old handles from new ones, but changes what every session stores, and does nothing for a forgotten publish |

**Test.** `runbook::witnesses`. `what_a_node_acknowledges_or_acts_on_is_noted_on_its_disk_first` no longer excuses a slow call.

**Cost.** A takeover now waits for the fastest of four disks, where it waited for one and at most 0.1 s. While no node at all can write to its `data_dir`, the cluster behaves as it does without etcd.

## What no fix can reach

These are assumptions in `docs/promises.md`.

- etcd loses a write, and every disk that noted it is lost or rolled back too. In the worst case that is one disk. Asking for more would only raise the number.
- Nodes that never saw the lost write use the old etcd until a witness asks. To rule that out, every start would have to wait for every disk, dead ones included.

Two writes need no note. `tensorkeel forget` has no disk: if etcd loses it, the node is a member again, which is the safe side, and the tokens that follow from it are noted.
A node's first listing waits only 0.1 s, since it can ask nobody yet. It holds a token of that process only if the cluster is founded in that very moment.

Two chances remain by design. A writer on the old etcd may draw the witness's key, one time in 2^20: that is the price of a bound on the keys.
And a request is repeated for up to 6 s, so an etcd that is replaced and passes its old revision within one call can get the same signature again.
