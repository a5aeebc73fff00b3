# Memory audited one group for a chunk that two records list in different ones

**How it shows.** Two sessions append equal blocks on different hosts, and then meet on one. The chunk has one entry in memory there, and each record has its own stripe.
If the second group has lost the chunk, a move could still evict it, and the second session then missed it.

**Found by.** Reading. No run is known to have shown it.

**Cause.** An entry remembered the first stripe with which it was listed, and the audit asked only that group.

**Fix.** Further stripes are kept in a map beside the entries, so that other chunks pay nothing. The chunk counts as on disk only if each of its groups can restore it.
A stripe stays there until the entry goes, so a freed twin can make the chunk count as an only copy. That errs on the safe side. Counting references would add to every one of them.
Taking every such chunk for an only copy was simpler, but would keep moves from evicting any prompt that sessions append for themselves.

**Test.** `a_chunk_is_audited_in_the_group_of_each_session_that_lists_it`.

## Packed chunks

The same reading went through the places that take a packed chunk for present. Two helpers meant that, and one is left: `is_in_memory`.

| place | a packed chunk |
|---|---|
| a chain's absent chunks, its inheritance, and a spare's size | rightly counts, since a fetch unpacks it |
| a fork's local versions | does not count, which costs a question to the directory |
| what a gained session has looked for on the drives | is left out, and stays unconfirmed. The audit still asks before it is evicted |
| what a write budget is offered | was charged and marked as written, although the writer cannot read it. It is now offered only unpacked. That has no test |
