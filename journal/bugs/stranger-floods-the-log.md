# A stranger wrote 90 MB a second into the log

**How it showed.** Each handshake with an illegal server name gave a line of 75 KB.

**Found by.** The independent audit of security.

**Cause.** rustls logs such names itself, as warnings, past the node's limit of one line a second.

**Fix.** Its lines are off unless `RUST_LOG` names it. The node's own line still says why a caller was turned away.

**Test.** `a_stranger_s_words_do_not_reach_the_log`.

**Cost.** None.
