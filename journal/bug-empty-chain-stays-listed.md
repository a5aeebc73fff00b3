# With drives, an empty chain stays in the directory for minutes (open)

**How it shows.** Chains are put and written to the drives. A quota of one byte then evicts them from memory and drives within seconds.
Their entries were all still in the directory after 60 s, and gone after 120 s. `docs/semantics.md` says "seconds", which holds without drives.
Meanwhile such a chain blocked no put and did not falsify `prefix_len`, in 30 tries.

**Found by.** A check of the documents' promises, one by one.

**Cause.** The drives tell nobody of an eviction. `Sessions::may_have_ended` has a home ask every few seconds about a chain that has left its memory, but not if that chain was meant for the drives.
Only the sweep asks about those. It runs once a minute, and skips copies that were confirmed within the last minute.

**Tried.** That exception was removed. The script then passed, in its one run. The change was not kept:
a chain that is only on the drives is the usual state of an idle one, and each would cost a read of its shard and a search of the drives every 4 s for as long as it lives.
That is at least fifteen times the present rate. This follows from the code, and was not measured.

**Not tried.** A holder could tell a chain's home when it evicts a fragment. That takes a new message.

**Test.** `known_issues/empty-chain-stays-listed.py`.

**Cost.** None, since nothing was kept.
