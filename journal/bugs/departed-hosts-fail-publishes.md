# Hosts that had left made publishes fail

**How it showed.** After 160 hosts had left, a publish gave up after trying 64 of them, at each repeat.

**Found by.** An independent tester (a model).

**Cause.** Members with a mark were ranked like running ones, and each cost a round.

**Fix.** They come last, and a publish has one more round for each member.

**Test.** `hosts_that_have_departed_come_last`.

**Cost.** None.
