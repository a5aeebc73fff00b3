# One reset let a put destroy a living chain

**How it showed.** A firewall rejected one pair of hosts for 0.15 s. Twelve puts replaced the first versions, and the 480 blocks that followed those were gone everywhere.

**Found by.** The independent audit of chains and keys.

**Cause.** A put took a failed fetch and a failed description for proof that a rival was lost. Both give up at a refusal, and skip a source that has just failed.

**Fix.** Before it replaces a rival, a put asks every holder for all that it would drop, for half a second if need be, and fetches what any has. It asks drives that may have a chunk for as long. What it has fetched stays pinned until its append. If a holder has a chunk that does not come, the put is `Unavailable`.

**Test.** `a_put_asks_a_holder_again_that_was_silent_before_it_began` and `a_put_asks_a_holder_that_refuses_connections_for_half_a_second` in `cluster/holders.rs`.

**Cost.** A put that replaces a key takes one more read of the directory, and half a second more while a holder of its chain is down and not proved dead.
