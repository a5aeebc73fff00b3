# A lifetime ignored a view

**How it showed.** A session with a lifetime of 5 s was freed within a second of the end of a view that had lasted 6 s.

**Found by.** The independent audit of the directory and sessions.

**Cause.** A view held expiry off, but the idle time counted from its beginning.

**Fix.** The end of an engine's view counts as a use, for resolves, reads, streams and hits by key. Fetches in the background do not.

**Test.** `a_lifetime_begins_again_when_a_view_ends` in `cluster/holders.rs`.

**Cost.** None.
