# The live page was blind to turns by keys

Only an append ended a turn, and only sessions' blocks reached the page. Under ordinary clients it showed no load, and two alerts could not fire.

## What is a turn by keys?

| option | |
|---|---|
| A search and the put after it | A full hit has no put, so every turn would wait for a timer before it counted |
| Every search | Counts twice: a session's turn goes on by keys, and SGLang counts its prefix before it fetches it |
| A search that fetches or finds nothing, unless a session of its namespace has just been resolved | Chosen. The wire stays as it is, and the put's time is left out |

Where named and unnamed turns overlap in one namespace, a search's time may go to the wrong one of them.
A hybrid's search for its checkpoint and a decoder's polls count as turns.

## What is a miss?

Every prompt ends in new blocks, so an alert on missed keys would always fire. A search is noted only if it was shed, or if the key index lists the key at which it ended.
Those feed `explain misses`, the page's events and the alert. A chain that was evicted and then freed leaves no trace, and looks new.

## Hits by tier

Local hits could be all hits less what was fetched, but such a counter falls while a fetch is under way. So a chunk that is fetched for a turn carries its origin, in a byte of its padding, until its first view.
The price is one more pass over each view's chunks, which was not timed. The model and a block's tokens are read from the adapters' namespaces, which needs no new call but gives a digest for most models.
