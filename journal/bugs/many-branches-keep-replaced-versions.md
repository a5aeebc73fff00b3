# A host with many branches kept replaced versions for minutes

**How it showed.** With 5,000 branched prompts, hosts served earlier versions 20 s after other puts had won the keys.

**Found by.** An independent tester (a model).

**Cause.** The round in `prefixes::heirs` asked about one branch at a time, and rested 50 ms after each.

**Fix.** It asks each owner about 1,024 chunks at once, without the log. Only branches that this puts in doubt get the logged reads.

**Test.** `a_host_with_many_branches_soon_gives_up_what_was_replaced_while_it_was_paused`.

**Cost.** A node asks about all chunks that it has only through branches every 3 s, up to about 50,000 a second.

**Wrong guesses.** A put was also made to fetch from the branches to which hints lead, before it replaced a chunk. A story still saw two versions, for a reason that was not traced, so that was taken out. That had [a fix of its own](put-passes-over-a-branch.md).
