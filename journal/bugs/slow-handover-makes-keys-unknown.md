# A slow handover made keys unknown

**How it showed.** On busy processors, a resolve by keys came back `shed` while shards moved by plan. So did one behind a link that was 300 ms slow. Both tests had been changed to accept that.

**Found by.** An independent review (a model) of the tests that had been loosened.

**Cause.** A search gave a shard up after one silent second, although all its hosts answered. It also gave up after three handovers in a row, and on a chain after 2 s.

**Fix.** `Prefixes::until_down` is the one rule for a key's shard and a chain's. A silent second counts only if a member of the group is silent too. Otherwise the search waits for 3 s. A member that is stopping is not asked.

**Test.** `no_key_is_unknown_while_a_host_stops_and_its_handovers_take_over_a_second` and `a_key_behind_a_very_slow_link_is_found`. `what_two_hosts_have_just_put_…` asks once again.

**Cost.** A shard that is sealed while etcd is down holds a search up for 3 s instead of 1 s. A search that waits asks three hosts four times a second.
