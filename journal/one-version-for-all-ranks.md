# One version for all ranks

[Named requests](ranks-name-their-requests.md) have replaced all of this, and closed what it left.

The former rule, *sightings*, counted each rank's hits, and kept a rank to an earlier version only while it seemed to be behind. Misses, joined searches and searches of one rank all spoiled the count.
It was patched three times. `ranks::bindings` replaces it.

A key is now bound to the version that any rank was given. The binding stands while a view of it is held, and for 15 s while that version can be had. Neither needs to know which searches belong together.
Counts matter only once a version is both gone and released, and they count searches, not hits. Joined searches, streams, fallen-back turns and reads by name go through it too.

| for a version that is gone and released | |
|---|---|
| Keep its bytes, and go on serving them | A free or an erasure must hide them at once. And a prompt in steady use would never change its version |
| Let all ranks miss for 15 s | It never mixes. But every rewind or free would hide a prompt that is here, which [was a bug](bugs/ranks-keep-missing-a-prompt-that-is-here.md) |
| Have the engine number its requests | Exact, but it is a new interface, and no existing program would gain |
| **Yield to a rank that owes it no search** | Chosen |

## What is left

Rank 0 finds a version and releases it. It is replaced. Rank 1 misses, and asks again. That is either a repeat, which must miss, or the next request, which should hit. The node sees the same calls.
So only the second and third options close `known_issues/lone-search-mixes-a-released-version.py`. An engine avoids it by making the same searches on all ranks, or by keeping its views.

Likewise, ten searches of one rank look like a lead of ten requests. After the ranks have stored the key together, and have searched once more, the node takes them for the former.
That is wrong for a rank that stays two or more requests for one key behind across a joint write of that key.

No rule in the node can do better, since each of these has the very calls of a case that a test requires to hit:

| calls, where A is freed and B stored at the bar | they mix versions if | they must hit if | test |
|---|---|---|---|
| rank 0 gets A \| the others miss, and one asks again | that is a repeat | that is the next request | `a_late_rank_misses_once_if_the_first_ranks_version_is_gone` |
| both ranks get A \| one asks again | its first search was a lone one | it was the other's fellow | `test_ranks_find_a_prompt_in_another_session_after_a_rewind` |
| rank 0 gets A twice \| all store B, and go round twice | the others are two behind | rank 0 had searched alone | `searches_of_one_rank_cost_the_others_one_miss_of_what_they_store_anew` |

The client library sees no more than the node does. Waiting for all ranks to ask at once proves nothing either: one's second search can meet another's first.
Closing the first row alone would make an engine in step miss a second request whenever its late rank comes first, and would leave the other two.

A turn does say which calls belong together. So [its views](bugs/ranks-turns-mix-versions.md) are held to one version however often each rank asks.

## Cost

Every search of ranks takes a few table operations for each key, now also when they search together. The table takes up to 140 MB. A rank sends its releases at once.
A search that meets another version is made up to three times. A stream of bound blocks that are no longer local comes in one batch.
