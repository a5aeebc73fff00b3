# A free removed the rest of a put that another had overlapped

**How it showed.** Keys 1 to 4 were put for a session. Another host missed keys 0 to 2 and put them. The session's free then took keys 3 and 4.

**Found by.** An audit of the documents' caveats (a model).

**Cause.** Only a put that followed nothing known told the owners of all its keys, and so learnt what it had run into.

**Fix.** Every put does. That also ends [the second in which an overlapped put was missed](overlapping-put-not-found-at-once.md).

**Tests.** `a_free_leaves_a_put_that_another_host_has_run_into_after_its_miss` and `a_put_that_another_has_overlapped_since_its_miss_is_found_at_once`.

**Cost.** Each put takes one more round trip, and a message to each owner of its keys: about [126,000 a second](../chains.md#where-hints-are-kept) at Harbor. That was not measured.
It waits 100 ms for a silent owner, and does not notice an overlap that only that owner knows of.
Asking every owner proved too dear, and [the promise was withdrawn](../plain-puts.md): a free leaves the keys that another put has named, and no others.
