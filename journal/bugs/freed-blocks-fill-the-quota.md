# Freed blocks filled a quota on the drives, and a pin did not cover later appends

**How it showed.** A namespace that never listed more than 5 MiB, and could have 32 MiB on each host's drives, lost its idle session. So did one that was pinned first and appended to afterwards.
The second happened on full drives without a quota too.

**Found by.** An independent tester of the core.

**Cause.** A quota was enforced each second, and counted what had been freed until the sweep came by. That hurries only for the capacity of the drives.
A pin was told only to holders that had a fragment of the session then.

**Fix.** Before a holder evicts for a quota, it asks the directory about all sessions of that namespace. What is written meanwhile counts only the next time, and a session stays until there has been an answer about it.
Each write of a fragment says whether its session is pinned, also in a repair or a drain. A pin is told again after the writes that it has overtaken.
An append used to count as use a second time when the directory was next asked. It no longer does, or these questions would change the order of eviction.

**Test.** `what_was_freed_does_not_fill_a_quota`, `a_quota_spares_what_is_appended_to_a_session_that_was_pinned_before` and `a_full_disk_spares_what_is_appended_to_a_session_that_was_pinned_before`.

**Cost.** One more field in each write. A holder at a quota asks about the namespace every second, or less often if that takes over an eighth of the time. The namespace is over its quota on the drives for that long: a minute at most.
What a silent shard has freed still counts. An open between an append and the next question is dated at the append.
