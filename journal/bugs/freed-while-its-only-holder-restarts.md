# Sessions were freed while the one host that had them on disk was stopped

**How it showed.** Of three nodes one had drives, or all stood on one host. That node was stopped for 130 s, and none of its 10 sessions and 10 puts was left afterwards.

**Found by.** An independent tester of the core.

**Cause.** A search that finds nothing asks whether those who are away could restore the chunk. It took the layout from the number of nodes, so one of three could not. But writers count hosts with drives, and had left the chunk whole.

**Fix.** A holder's answer says whether it has drives, and the search counts hosts as a writer does.

**Test.** `one_who_is_away_may_have_all_of_a_chunk_if_at_most_two_hosts_have_drives`, and on real nodes `sessions_stay_listed_while_their_holder_on_the_only_host_with_drives_is_away`.

**Cost.** One more byte in each answer. Where at most two hosts have drives, a session of which nothing is left stays listed while any member is away.

**Limits.** A chunk that was written whole on a larger cluster, because nobody else could take a fragment, still counts as lost if its host is away before repair has cut it anew. That is by reading.
