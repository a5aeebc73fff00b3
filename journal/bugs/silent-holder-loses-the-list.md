# A silent holder lost its session's list

**How it showed.** A session's home had none of its bytes, and the host that had them all was paused. After two minutes the home freed it.

**Found by.** The independent audit of known defects and the checkers' excuses.

**Cause.** `sessions::upkeep` took a description that did not come for a holder that had nothing.

**Fix.** That of [the same bug for chains](chain-is-freed-under-its-reader.md): a holder that does not answer counts as having the blocks.

**Test.** `a_chain_stays_while_a_reader_has_it_whether_or_not_that_answers` in `cluster/holders.rs`. Sessions and chains share that code, and a session would take two minutes.

**Cost.** As there.
