# An attempt at one rule for the versions that ranks get

**Found by.** Independent testers (models). `ranks-turns-mix-versions`, `ranks-reads-mix-versions`, `lone-search-mixes-a-released-version` and `ranks-read-is-shed-without-a-limit` were open. Three have been fixed since by [other](ranks-turns-mix-versions.md) [means](ranks-reads-mix-versions.md).

**What was tried.** Commit e22dfb7e: what one rank is given, the others are owed, and they get that version or a miss. Calls are counted apart for each list of keys, for a session's reads and for its turns. The four scripts then passed once each.

**Why it was not kept.** `misses_end_when_ranks_that_have_asked_equally_often_all_ask_again` failed at seed 0, with an extra miss. `Tally::close_up` may shift the counts.
Three tests were also made weaker, since they require a late rank's lone repeat to hit.

**What it would leave,** by reading. One lone search for the same keys looks like a finished round, and a rank can lag two calls across a joint write.

An independent tester (a model) also made it mix versions: `Agreement::note_write` forgets a turn's tally at any joint append, even one that is refused with `Moved`.
