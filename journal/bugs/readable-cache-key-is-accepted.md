# Every user could read a cache's key, and some of a node's files

**How it showed.** A node only warned of a key of mode 0644, and wrote `watermark` with that mode.

**Found by.** An independent tester (a model).

**Cause.** The check only logged. Five small files were made with the default mode.

**Fix.** Such a key is refused, while its group may read it, as in a mounted secret. The files are made with mode 0600.

**Test.** `a_key_that_everybody_may_read_is_refused`, `other_users_can_read_nothing_that_a_node_has_written`.

**Cost.** An upgrade step.

**Limits.** An earlier release's file keeps its mode until it is replaced. After an upgrade from dd484ae1, `watermark` was replaced within seconds, but `watermark.note` and `declared.json` kept 0644. That is open, as `upgrade-leaves-files-readable`.
