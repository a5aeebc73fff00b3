# With drives, an empty chain stayed in the directory for minutes

**How it shows.** Chains are put and written to the drives. A quota of one byte then evicts them from memory and drives within seconds.
Their entries were all still in the directory after 60 s, and gone after 120 s. `docs/semantics.md` says "seconds", which holds without drives.
Meanwhile such a chain blocked no put and did not falsify `prefix_len`, in 30 tries.

**Found by.** A check of the documents' promises, one by one.

**Cause.** The drives tell nobody of an eviction. `Sessions::may_have_ended` has a home ask every few seconds about a chain that has left its memory, but not if that chain was meant for the drives.
Only the sweep asks about those. It runs once a minute, and skips copies that were confirmed within the last minute.

**Tried.** That exception was removed. The script then passed, in its one run. The change was not kept:
a chain that is only on the drives is the usual state of an idle one, and each would cost a read of its shard and a search of the drives every 4 s for as long as it lives.
That is at least fifteen times the present rate. This follows from the code, and was not measured.

**Fix.** Drives that evict send a hint to [the owner's collector](../freeing-idle-records.md#when-to-look), which looks at that record alone. Idle chains are now asked about less often than before.

**Test.** `a_chain_leaves_the_directory_seconds_after_the_drives_have_evicted_it`.

**Cost.** Four bytes from each holder for each record that it evicts from, in one message a second to each owner concerned. If the owner fails just after it, the chain stays until its age has doubled, or reached ten minutes.
