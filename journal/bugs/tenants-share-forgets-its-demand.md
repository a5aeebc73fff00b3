# A tenant's share forgets its demand

**How it showed.** A conversation that was larger than the quota divided by the nodes got `Full` at every turn.

**Found by.** An independent tester (a model).

**Cause.** A node remembered a need for one second.

**Fix.** It remembers its largest need for an hour, and may take twice that from what nobody holds.

**Test.** `a_share_still_has_room_for_a_refused_turn_after_a_pause` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** A node reports for that hour, even if it holds nothing. The first such turn is still refused, as the manual says.
