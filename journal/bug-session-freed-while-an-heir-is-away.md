# A session could be freed while the heir of its fragments was away

**How it showed.** By reading. With two of four hosts drained, one host has up to three fragments of a chunk. While it was away, the chunk passed for lost, and an idle session would be freed.

**Cause.** Each member that had not answered was taken to have one fragment at most.

**Fix.** It may have those of the drained members too.

**Test.** `one_who_is_away_may_have_the_fragments_of_drained_members_too`.

**Cost.** While some members are drained and another is away, sessions of which nothing is left stay listed for longer.
A chunk that was written on fewer hosts than there are now still passes for lost if all of its holders, and at most two members in all, are away.
