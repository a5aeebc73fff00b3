# Any fault excused `shed`, and `stale` needed none

**How it showed.** `tensorkeel check` accepted an unknown key during a drain, a SIGTERM or a wrong clock on any host, and after any call of a second. It accepted for ever a stale hit on a block that a turn had put.

**Found by.** An independent review (a model) of the tests that had been loosened.

**Cause.** Both rules asked only what kind of call it was.

**Fix.** Both now need what a fallback needs, in `judge/silence.rs`: a fault that can have silenced the shard of that key, of its chain or of its session, no more than 1.5 s ago. A timeout still excuses them, and a filled arena lets its own host shed.

**Test.** `needs_a_shard_down` and `a_search_is_shed_for_overload_…` in `doctored.rs` have a record inside and just outside each excuse.

**Cost.** None to the system. A partition or a dead link is still taken to concern every shard.

**Wrong guesses.** That no caller of the check overloads a node. One run in 60 shed on a host whose arena a fault had filled.
