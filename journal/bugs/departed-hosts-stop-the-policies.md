# Departed hosts stopped the policies

**Fault.** The coordinator was the first member that answered. A silent one was passed over for ten seconds, and finding it silent took about two.
With six switched-off hosts at the head of the ring, the first was due again before the seventh was reached. No policy ran, and a new host got no shard.

| option | why not |
|---|---|
| Pass over for longer, or back off | Any fixed time fails for some number of departed hosts, and each new node would walk through them all |
| Pass over those marked as stopping | A crashed host has no such mark |
| Owners of shards first | Chosen. A host that has left owns none, however it left, and every node reads that from the same records |

The story is `policies_run_although_the_first_members_of_the_ring_have_left`.
