# A turn does not look in other sessions once its own has a block

**How it shows.** One session has 100 blocks, and another has the first of them. A turn of the second finds one block, where `cache.resolve` finds all. With an empty session it finds all too. The blocks that it gives are right.

**Found by.** An independent tester of the core.

**Cause.** A turn asks by key only for what follows its session's part. Sessions are found only from their first block, so that search finds nothing but put blocks.

**A fix was tried, and not kept.** The search carried the whole prompt and a position to start from. A turn then counted, resolved and streamed all 100 blocks, on that host and on another.
But every ordinary turn has keys that nobody has yet. So each sent its whole context, and asked the hosts that share its first key.
These are resolves at home, of 2,000 local blocks and two new keys. Each other host had a session with the same first 32 blocks.

| | as it is | with the fix |
|---|---|---|
| 4 hosts, median | 0.6 ms | 2.1 to 2.9 ms |
| 12 hosts, median | 1.0 to 1.1 ms | 8 to 10 ms |
| 12 hosts, after another has stalled and lost its shards, median | 1.0 to 1.2 ms | 30 ms |
| the slowest of those 20 | 2 ms | 511 to 522 ms |

So turns that need nothing from elsewhere waited for a host that had nothing to do with them. That is worse than the miss.

**Fix.** That search costs by the prompt's length, and saves by what is missed. So a turn now makes it only if it would miss at least a fifth of its keys, after the search for put blocks.
By the table it then costs at most 25 µs for each block that the engine would otherwise compute in 2 ms. The turn first only counts, for 100 ms at most, and fetches only if that shows more. All of it is in `client::turn::others`.

| considered | why not |
|---|---|
| Owners tell a node when another shares its index entry, and only then does a turn ask | Former homes keep their entries, so every session that has moved would ask at each turn |
| Publish every key of every session | [A fifth more for each turn](../one-index.md) |

**Tests.** `a_turn_goes_on_through_another_session`, and `a_silent_host_with_the_same_prompt_delays_only_turns_that_miss_much_and_those_briefly`.

**Cost.** A turn can still miss under a fifth of its prompt that another session has. Early turns, which add much to little, make one more call, and wait 100 ms for a silent host with the same prompt.

## The last fifth

**Fix.** Every turn that lacks a key now makes that search. If it has over four fifths of its keys, its node looks through its own sessions in full, and gives other hosts 15 ms.

**Test.** `a_turn_that_has_nearly_all_of_its_keys_finds_the_rest_in_another_session`.

**Cost.** Ordinary turns pay what the table shows, and 15 ms beside a silent host with the same prompt. That was not measured again. A host that answers later is still passed over: `turn-misses-a-slow-hosts-session`.
