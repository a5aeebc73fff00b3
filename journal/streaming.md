# Streaming blocks to the engine

## The problem

`session.stream()` resolved again and again, each time from the first block. A session of *n* chunks made up to *n* views of up to *n* chunks each, and asked the store for all absent ones each time.
There was no stream by keys, and no adapter used the one there was: the copy to the engine's pages began after the last block had arrived.

## The node keeps the stream

Only the third was built, so the comparison is reasoned and not measured.

1. A resolve that skips what the engine has. The views are then linear, but each call still walks the list, and by keys it sends and searches all keys again. A truncate between two calls would join two lists.
2. Steps that double. That is linear with no change to the node, but half of the copy still comes after the last block.
3. **One fetch, whose chunks wait in the node until the engine asks for the next view.** It is the ordinary resolve, which shows each chunk to a feed. The backlog belongs to the pin of the last view,
   so it ends with a release or the engine's death, and needs no timer. It counts against the engine's quota.

A resolve that misses starts afresh if it learns of another holder, with the copy as it is by then. A stream cannot take back what it has given, so it ends if that copy begins otherwise.

## Promising vLLM blocks that are still on their way

vLLM needs the number of tokens before it gives any page. A session's length will not do, since a prompt often leaves out the end of the last answer, and each such turn would fail its load.
The list has each chunk's first key, so `prefix_len` describes one chunk and is exact.

That takes a few more calls, so a fetch that ends within 5 ms is still offered whole. If a promised block does not come, the load fails and vLLM asks again. The second answer is only what is pinned,
so there is no third. vLLM can also be told which pages are invalid, which would save copying the rest again, but not for hybrids.

## What it gains

Time to first token after a change of host, with SmolLM2-135M on the CPU and 94 MB of cache. Two engines on one host took turns, and one of them never offered early.
Medians of seven rounds in ms, with the range, at a load average of 25 to 31 on 32 cores:

| | as they arrive | after the last |
|---|---|---|
| links of 10 Gbit/s, by keys | 170 (152 to 190) | 177 (150 to 201) |
| the same in a session | 161 (133 to 178) | 170 (152 to 204) |
| no cap, by keys | 121 (106 to 214) | 135 (95 to 148) |
| the same in a session | 123 (100 to 179) | 131 (105 to 191) |

All four medians are 7 to 14 ms better, but that is **within the noise** of this machine. The most that can be hidden is the copy to the pages, which grows with the context.

LMCache's adapter does not stream. LMCache must be told what is pinned before it gives any memory to copy to.

## Wrong guesses

- A hybrid's offer first waited for its checkpoint, which stood behind the blocks on the same link. It now only asks whether the checkpoint exists, and fetches it last.
- The first few megabytes of a fetch share the link and arrive together. A first test with 3.75 MiB therefore saw one copy.
- With `turn`, blocks found by key joined a new session only with its first append, and a short answer makes none. An older test noticed, hence `turn.adopt`.
