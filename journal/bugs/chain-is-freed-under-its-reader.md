# A chain was freed under its reader

**How it showed.** Host 0 put a prompt, host 1 read it ten times a second, and host 0 evicted it. A second later no host found it, and a put replaced it.

**Found by.** The independent audit of chains and keys.

**Cause.** `sessions::upkeep` asked only the holders that the home's copy knew, which dated from its last open. It asked eight at most, about one chunk, and took no answer for "I lack it".

**Fix.** `sessions::census` asks every holder about every own chunk, and then asks the directory for holders that are new, until there are none. Only a "no" or a proved death counts as lacking. The owner's sweep for orphans likewise checks that the holders have not changed while it asked.

**Test.** `a_chain_stays_while_a_reader_has_it_whether_or_not_that_answers` in `cluster/holders.rs`.

**Cost.** A new channel, `Possession`. One more read of the directory before a free. The record of an emptied session stays for as long as one of its holders is down and neither restarted nor forgotten.
