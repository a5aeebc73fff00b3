# An etcd that had gone backwards was accepted if it repeated a record, or if its witnesses were killed

**How it showed.** etcd forgot a token, a rival was issued the same epoch, and the first owner went on using that etcd. Or it forgot an acknowledged drain, all nodes were killed within 5 s, and all accepted it.

**Found by.** Not recorded.

**Cause.** A node knew a history only by revisions and records, which another history can repeat. And it noted them on disk every 5 s.

**Fix.** Every write is signed: it also writes `history/<writer>`, a key that its process has chosen at random. Every request demands that the key of the latest write that its node has seen is no older than that write.
Only that writer could make it so in another history, and its own requests fail there. A writer whose write was not answered takes a new key. No key is deleted, so an etcd that has lost nothing cannot fail the check.
A node notes the signature in `watermark.note` before it uses a token, from a swap or from its watch, and before it acknowledges a drain or a change of the rules. The check of the last shard record is gone, since this covers it.

**Test.** `a_store_is_refused_although_it_has_issued_a_forgotten_token_again` and `what_a_node_acknowledges_or_acts_on_is_noted_on_its_disk_first`, in `crates/catalog/tests/etcd`.

**Cost.** Two or three more puts in each write, and a read in each request. A key of about 100 bytes for each process that has written, up to 2^20 of them. One `fdatasync` on each node for each batch of changes to the map.
A takeover waits for one, for up to 100 ms. A node that has written to an old etcd now always refuses the one that was left, because that lacks its write.

**A bug of this fix.** In `watermark` the signature at first took the place of the last shard record, which has the same shape. So a node with an older file demanded a key that nobody had written, and had the whole cluster refuse a healthy etcd.
The old fields now keep their place: `the_last_shard_in_a_mark_from_before_signatures_is_not_taken_for_one`.

**What no fix can reach.** A loss can be found only by somebody who remembers what was lost.

- If no process that saw the write is left, and no disk took a note of it, then everything is exactly as if it had never been made. That needs each witness's disk to be wiped, rolled back, or unable to write.
  Waiting for the disk without a limit would rule out the last, but a host whose disk has failed could then neither hand over a shard nor be drained. `rollback-without-a-witness` now shows this case.
- Nodes that never saw the lost writes use the old etcd until the first witness asks.

Two chances remain by design. A writer on the old etcd may draw the witness's key, one time in 2^20: that is the price of a bound on the keys.
And a request is repeated for up to 6 s, so an etcd that is replaced and passes its old revision within one call can get the same signature again.
