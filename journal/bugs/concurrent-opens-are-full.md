# Engines that opened a version together got `Full`

**Seen:** on a node full of idle sessions, four engines opened 160 MiB at once, and three got `Full`. One after the other, all succeeded.

**Found by.** The independent audit of saved weights.

**Cause:** `Holds::hold` worked out which shards were absent and then waited for memory, so each caller reserved the whole version.

**Fix:** a caller waits, until its deadline, while another is reserving memory for any of its shards. Only then does it work out what is absent. Callers with other shards do not wait.

**Tests:** `engines_that_open_a_version_together_make_room_for_it_once`.

**Cost:** callers that are each refused only after a wait then [waited one after another](refused-opens-wait-in-turn.md), which is fixed too.
