# A read missed the drives of a node that started while it searched

**How it showed.** Six hosts in three racks were stopped and started again within 1.4 s. A resolve among those starts missed all of its 16 blocks after 0.57 s.
It shows every time with four hosts, of which one is paused after it has answered, and one starts late amid many reads.

**Found by.** Not recorded.

**Cause.** A search that fell short was repeated only if a member that it lacked had not been heard by its end. But it had asked that member's
former life. While it waited for another member, the new life answered a later search, and so no longer counted as late.

**Fix.** `Latecomers` notes when it first heard each member. A search is repeated if it lacks one that had not been heard when it began.

**Test.** `latecomers_are_expected_until_they_have_answered_or_nobody_starts_any_more`. The scene with four hosts must fit into the 10 s between starts, so it is no test.

**Cost.** One more search at most, while a cluster starts.
