# A lifetime did not end while its home was silent

**How it shows.** A session with a lifetime of 3 s is served from disk 12 s after its home was killed. It goes only once that has restarted or is forgotten.

**Found by.** Not recorded.

**Cause.** Only the home knows when it last used a session. A local resolve and a view send no message.

**Why it was left at first.** Take two runs. In one the home dies. In the other a firewall cuts it off at the same moment, and its engine holds a view for an hour.
Every other node and etcd see the same in both: silence, or resets, which a firewall sends as a dead host does. So whatever they do in the first run, they do in the second.
To free the session, or to answer that it is missing, keeps the lifetime in the first. In the second it throws away a session that is in use, which is lost data.

| considered | why not |
|---|---|
| The home renews a lease on the session, and stops serving it when that lapses | Local copies must serve without the others. A view cannot be taken back, and counts as use |
| A refused connection counts as death | A firewall that resets gives the same |
| A home that loses its link to etcd counts as dead | Its engines go on regardless |
| Other hosts miss the session meanwhile, without a free | An engine truncates what it misses, which loses the same blocks |

Keeping the session costs only space, which eviction can take back. `tensorkeel forget` supplies the missing proof.

**Fix.** The argument holds, and the choice was wrong. A lifetime is how a user bounds how long a conversation is kept, and a dead host may stay a member for weeks. Who sets one has accepted the session's loss.
So [the owner's collector](../freeing-idle-records.md#lifetimes) frees it at its last reported use plus its lifetime, after a wait for late reports. A home that is cut off goes on serving its copy, marked `stale`, and its views stay valid.

**Tests.** `a_lifetime_ends_although_its_home_is_dead`, `a_lifetime_counts_from_the_last_local_use_of_a_home_that_is_cut_off_and_that_serves_it_as_stale`,
`a_view_keeps_its_session_through_an_outage_of_etcd_in_which_the_owner_is_cut_off` and `an_age_outlasts_a_takeover_and_a_stop_and_the_stop_does_not_count`.

**Cost.** A session that is in use on a home which is cut off for longer than its lifetime is freed.
