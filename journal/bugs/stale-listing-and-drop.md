# A deposed owner listed from its old state

**How it showed.** A host was cut off and replaced, and was then asked for a namespace's sessions. It listed freed ones and left live ones out, and `drop` was acknowledged with sessions left.

**Found by.** The independent audit of the directory and sessions. Also the independent audit of known defects and the checkers' excuses.

**Cause.** `Operator::list_here` answered from whatever state the node had for the configuration that it was asked about.

**Fix.** The owner first commits an entry that changes nothing. It lists only if that configuration is then still the shard's, and it has not sealed it.

**Other answers that are read without confirmation.** `prefixes::stale` says that it is stale. A key's listing is only a lead: the chain is then read through the log, and a put claims through it.
The sweeps of links and fragments compare stamps before they remove anything, and an orphan expires only in the epoch that was seen.
The sweep of hints had no stamp to compare, and [now gets one](sweep-believes-a-deposed-owner.md).

**Test.** `retention::a_deposed_owner_does_not_list_from_its_old_state`. A drop frees what this listing gives.

**Cost.** One commit for each shard in a listing or a drop. A shard without a quorum now fails them, where its owner used to answer alone.
