# A holder left beside a rotten copy

**How it showed.** A holder exited with 0 although the other copy had wrong bytes near its end.

**Found by.** Not recorded. It was a known issue, with a script.

**Cause.** It gave the other holders 5 s to read their copies, and took what was unread for sound.

**Fix.** It waits while a reading advances. A holder whose reading has failed counts again only after a new receipt.

**Test.** `a_holder_stays_until_the_other_copy_has_been_read_to_its_end`.

**Cost.** A stop lasts until the other copies of all the node's weights have been read.
