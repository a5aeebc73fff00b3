# A slow link hid a long put

**How it showed.** At 10 Mbit/s, `prefix_len` missed 16,000 blocks that `resolve` found.

**Found by.** An independent tester (a model).

**Cause.** An answer with manifests had 500 ms, however long it was.

**Fix.** A call between nodes does not count the time in which a long message is arriving from its callee. The question ends after half a second of silence, or a minute in all.

**Test.** `a_long_put_is_counted_over_a_slow_link`.

**Cost.** Such a call takes as long as its answer does.

**Wrong guesses.** None.
