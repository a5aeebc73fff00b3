# A shared prompt defeated a retention

**How it showed.** After ten times its tenant's retention, a finished conversation's private blocks were still served. Other requests had gone on finding its system prompt.

**Found by** an independent tester (a model).

**Cause.** A retention was a lifetime of the whole record, and a hit on any of its blocks renewed that.

**Fix.** Under a retention, a use by keys counts only for the blocks up to its last one. Each node remembers such uses. When the lifetime ends, the shard's owner asks for them and cuts the record there.
A put then extends only a chain that it uses to its end, and otherwise branches.

**Tests.** The stories `tenants::a_retention_deletes_what_follows_a_prompt_that_others_find`, `a_retention_deletes_what_follows_a_prompt_although_other_puts_follow_it_too` and `a_retention_cuts_a_session_inside_a_chunk_and_its_next_turn_goes_on_from_there`.

**Cost.** A new command, and more chains under a retention. Until a record has been cut, only the node that has used its prompt knows of that. If that node dies, the prompt may go with the rest.

**What is left.** A chain is cut only between chunks: `known_issues/retention-keeps-a-shared-chunk-whole.py`. Cutting before that chunk would delete blocks that are in use.

**Wrong guesses.** None.
