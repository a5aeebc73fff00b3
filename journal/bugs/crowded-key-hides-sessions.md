# A crowded first key hid sessions in memory

**How it showed.** Where over four hosts had sessions with one first key, searches by keys were short without any fault. A fork of 15 blocks hid a session of 20.
Forty sessions that the drives had evicted hid a new one with their prompt from 28 of 56 searches, and since [orphans are indexed](restarted-home-hides-session-keys.md) also after a restart.

**Found by.** An independent tester of the fixes to sessions on disk.

**Cause.** A lookup names four nodes, and the others are indexed at later keys. A search looked those up only if the last entry that it had followed was crowded, and no match claimed the whole query.
A fork's entry is not crowded, and a lost session still claims its blocks. Besides, only eight further nodes were asked, and lost sessions can fill the four places of every key in the query.

**Fix.** A search whose matches lead no further goes on (`follow_left_out`). If any entry was crowded, it looks up all later keys. It asks the nodes that it has not asked, eight at a time.
If the entry of the very key that it lacks is crowded, it gets all of that entry's nodes from the owner (`Question::Crowd`) and asks those too.

**Test.** `a_shorter_fork_does_not_hide_a_session_that_a_lookup_of_its_first_key_leaves_out` in `cluster/session_keys.rs`, and `sessions_that_the_drives_have_evicted_do_not_hide_one_in_memory` in `cluster/disks/by_keys.rs`.

**Cost.** One more kind of message. A search that meets a crowded entry and ends short of its last key now always looks up all later keys, with one question to each owner for every 1,024. Turns by keys of sessions with a popular prompt pay that.
It may ask up to 64 more nodes, and a silent one holds its round up for 0.5 s. Searches that meet no crowded entry make no more lookups.

An independent tester of the fix measured that, with named sessions of one prompt on every host and turns by keys. No turn failed, but the traffic grows with the square of the hosts, up to about 76:

| | before | after |
|---|---|---|
| 64 hosts, bytes for each turn | 0.24 MB | 1.13 MB |
| the same with one host paused, 90th percentile | 4.6 ms | 587 ms |
| 64 hosts on links of 25 MB/s, median | 70 ms | 455 ms |
| 48 such hosts in overload, turns in 8 s | 1,729 | 977 |

## The limit of 64 hosts

A session was still missed if 64 further nodes were asked before its own. The limit was there because ordinary searches asked so many, and that had a cause of its own.
Only the fifth and later nodes of an entry were told that it was crowded. So each step along a prompt left four more nodes behind, and any of them might have had the rest of the query.

**Fix.** Every node of a crowded entry is told, and all go on to the first rare key. The same few are then named all along the prompt. With that the limit could go:
a search asks eight nodes, and then all that are left at once. So a prompt that is lost everywhere costs two rounds instead of eight.

| in the simulator | before | after |
|---|---|---|
| 24 hosts have written one prompt, and a search goes beyond it | 204 KB, which is a question to each | under 64 KB |
| One of 80 hosts has the versions that are asked for | missed | found |

Both are stories in `stories/keys.rs`.

**Cost.** A search whose next key is indexed on very many hosts, none of which can give it, asks them all. Hosts that write a prompt at the same moment may still be named at different keys.
