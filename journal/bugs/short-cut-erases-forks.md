# A holder that was cut off for under a second erased its fragments of forks, and nobody made them again

**How it showed.** While one of four hosts was cut off for 0.8 s, ten sessions were forked and their parents freed. 20 s later the forking host was killed, and six or seven forks were lost.

**Found by.** An independent tester of the disk tier.

**Cause.** The holder's sweep came before the forker's next attempt to tell it, and erased the fragments as the parents'. The forker then found the chunks readable and gave up. The cut was too short for two missed pings, so no round was due.

**Fix.** A search that carries references notes the members that it had to ask twice or gave up. If a chunk then lacks a fragment, it names them to the chunk's holders (`Message::Uninformed`).
Those begin a round, as for a member that returns. It passes the references on, and makes again what is gone. That covers forks, blocks that are stored again, and what is done for a dead home.
Asking the siblings before every erasure was not chosen: each question has them walk all of their references.

**Test.** `a_holder_that_was_cut_off_briefly_has_its_fragments_of_the_forks_of_freed_parents`.

**Cost.** A new message. A round over the stripes near such a member, which may evict, at most every 5 s. Overload can cause those too, if forks inherit chunks that a full drive has evicted in part.

**What is left.** The chunk has no parity for the seconds until that round. A forker that stalls before it asks anybody, while another host frees the parent, found nobody late until [a later fix](late-fork-lacks-a-fragment.md).
