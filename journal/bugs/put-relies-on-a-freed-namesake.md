# A put relied on what had been freed with an earlier session of its name

**How it showed.** A host was cut off while a session was freed and opened again. A put for the new session, of keys that had been put for the old one, succeeded there. Once the host heard of the free, the blocks were gone.

**Found by.** Suspected from reading the code for [what is put for a session](free-leaves-fallen-back-blocks.md), and shown by the developer who went through the suspected bugs.

**Cause.** A put that finds its keys in a local chain asks that chain's shard only if the chain is attached to another session. Sessions are compared by name.

**Fix.** It reads the chain through the log in that case too, and stores its blocks anew if the chain has gone. That [was not enough](put-relies-on-a-namesake-being-freed.md) for a free that is still under way.

**Test.** `a_put_for_a_name_that_is_used_again_does_not_rely_on_what_its_free_has_removed`.

**Cost.** A put that repeats keys of an earlier put for its session takes one more commit for each chunk of those, and fails while that chain's shard is down. Puts of new keys are as before.
