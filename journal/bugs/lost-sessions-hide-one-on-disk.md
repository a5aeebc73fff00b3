# Lost sessions hid one that was only on disk

**How it showed.** The drives had evicted three sessions with one prompt. A search by keys then found none of that prompt's blocks, although a fourth session had them on disk.

**Found by.** An independent tester of the fixes to [sessions on disk](crowded-key-hides-sessions.md).

**Cause.** A node proposes three matches on disk, and a searcher tries three. Nothing tells a node what the drives have evicted, so lost sessions whose keys had been read still ranked as sure.

**Fix.** A search that ends short of three or more such matches asks those who proposed them once more (`Question::MatchReadable`). Each asks the drives about the chunks of all its candidates at once, and ranks them by what is left.
Trying one session after another would have taken a lost prompt up to the caller's whole timeout. This takes one round. It only changes which sessions are tried: their shards confirm them, and keys are compared, as before.

**Test.** `sessions_that_the_drives_have_evicted_do_not_hide_one_on_disk`.

**Cost.** One more kind of message. Such a search takes one more round before it misses, up to 1.5 s if a host is silent, and tries what that proposes. Other searches ask nothing more.
A node checks at most 16,384 chunks, and proposes nothing more if the drives have not answered in a second.
