# A session was freed while another host had all of it

**How it showed.** A session was prefetched to host 1, which read it every second. Its home evicted it, and freed it two minutes later.

**Found by.** The independent audit of the directory and sessions.

**Cause.** The home never learns of readers, and asked only the holders of its last open.

**Fix.** That of [the same bug for chains](chain-is-freed-under-its-reader.md): every holder in the directory's record must deny having any of it.

**Test.** `a_chain_stays_while_a_reader_has_it_whether_or_not_that_answers` in `cluster/holders.rs`. Sessions and chains share that code, and a session would take two minutes.

**Cost.** As there.
