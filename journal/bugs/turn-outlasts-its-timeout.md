# A turn's calls took twice their timeout

**How it showed.** On a slow link, `turn.resolve` and `turn.stream` with `timeout=2.5` took over 4 s.

**Found by.** The independent audit of the client. Also the independent audit of known defects and the checkers' excuses.

**Cause.** A turn's call is made of others, and each made a deadline of its own. So did each batch of a stream, and each page of a watch.

**Fix.** A turn's `resolve`, `prefix_len` and `append` give one deadline to all of their steps, and so does `watch.changes`.
A stream's waits share its timeout. The time that its caller spends between them is not counted, so a slow reader still gets what has arrived.

**Test.** `all_steps_of_a_turns_call_have_one_deadline`, `a_watch_whose_node_always_has_more_ends_by_its_timeout` and `a_stream_waits_for_no_longer_than_its_timeout_in_all` in `crates/client/tests/scripted`.

**Cost.** Calls that used to succeed late now fail. An append whose timeout is under a second has no time left to put its blocks when its shard is silent.
