# A silent source ended its publish, and a frozen one blocked its repeat

**How it showed.** An S3 that was busy for 25 s ended a publish with a timeout of 300 s. A frozen publisher kept a repeat out for 120 s.

**Found by.** An independent tester (a model).

**Cause.** Bytes travelled bare, so a remote holder took a slow source for a dead node. The node's own patience was fixed, and the holder kept its lock throughout.

**Fix.** The offer carries the publisher's timeout. A supply says each second that it goes on. After three such seconds the holder gives its lock up if somebody wants it, and is not blamed. The node discards the rest of that blob.

**Test.** `slow_sources` among the stories, and `a_repeat_passes_a_frozen_publisher_which_then_ends_well_too`.

**Cost.** A small frame before each supplied chunk. A frozen publisher keeps its seat for its timeout, if that is over 120 s.
