# A repeated put is no use for a retention

**How it showed.** A tenant's retention deletes blocks that were just put again.

**Found by.** An independent tester (a model).

**Cause.** A put that is answered from memory records no use.

**Fix.** A put that loses counts as a use of the blocks that it names, now that [uses are counted by block](shared-prompt-defeats-retention.md).

**Test.** The story `tenants::a_retention_keeps_a_prompt_that_is_put_again_and_deletes_what_follows_it`.

**Cost.** One more lookup for each chunk of a put that loses.

**Wrong guesses.** Counting it as a use of its whole chain was undone. An independent tester showed that putting a system prompt then kept a finished conversation's private blocks.
