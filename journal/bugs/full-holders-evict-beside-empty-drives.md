# Full drives evicted beside empty ones

**How it showed.** Four hosts had room for nine fragments each. A burst of 16 blocks with a stripe of 1+1 filled two drives, left two empty, and lost seven blocks.

**Found by.** An independent review (a model) of the tests that had been loosened. The test had been deleted.

**Cause.** A writer heard how full its holders were once a second. It began to ask about other groups only once its own was full, and passed over those that a new cluster had not recorded yet.

**Fix.** It asks a holder again after each 64th of that one's drives that it has written. It asks the neighbouring groups once its own is half full. A group without a record is preferred to one that evicts.

**Test.** `groups::a_holder_evicts_only_once_no_stand_in_has_room`.

**Cost.** Up to eight more hosts are pinged while a writer's drives are over half full. Chunks that are already queued keep their group, so a queue that is longer than the room still evicts.

**Wrong guesses.** That late reports were all. The scene runs before the groups are recorded.
