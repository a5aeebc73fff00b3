# A listing of many sessions failed

**How it showed.** Listing 36,000 sessions with long names raised "ask for less", which a caller could not do.

**Found by.** The independent audit of chains and keys.

**Cause.** The whole list went into one answer, which has at most 32 MiB. Each owner's share likewise went into one message, also for a namespace's drop.

**Fix.** An answer has about 4 MiB, which the shards share. For each shard that has more it names a range of slots and the last session given, and the client asks for those in turn.
The node keeps nothing between the parts, and such a range means the same after a split or a takeover. A drop gathers its list in the same way.

**Test.** `listings::more_sessions_than_fit_in_one_answer_are_listed_each_once`.

**Cost.** The engine's protocol and the operators' channel have changed. Each shard that exceeds its share costs at least one more round trip.
