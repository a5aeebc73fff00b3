# A retention deleted a prompt in use

**How it showed.** A put prompt was adopted by a session, which was freed. The tenant's retention then deleted the prompt between two hits.

**Found by** an independent tester (a model).

**Cause.** A hit renewed only the chunk's last user, and that was the freed session.

**Fix.** Memory remembers which chain made a tenant's chunk findable by its keys. A hit renews that chain too.

**Test.** The story `tenants::a_retention_keeps_a_prompt_in_use_that_a_freed_session_had_used_last`.

**Cost.** One entry in a table for each chunk that a tenant has put.

**Wrong guesses.** None.
