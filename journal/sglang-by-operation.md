# SGLang's loads and sessions go by its operations

**Problem.** SGLang calls a backend for 128 pages at a time. Each call resolved all earlier pages again, so 521,000 tokens took 5 to 10 times as long as without them.
With `layer_first` and 80 layers a page was 160 blocks, and hits ended at 49,152 tokens. One thread checked and copied, block by block. There were no sessions, and no indexers.

The plugin already knew where each operation begins and ends. It now hands the backend the whole of it.

| | options | chosen |
|---|---|---|
| A load | A stream for each call; one for the operation | One, so that the fetch runs ahead of the copies |
| Earlier pages | Always name them, which fetches them; never, which misses a session's | Only where the pages are not found alone. A count names them first, since it moves nothing |
| A page in many stretches | A block for each; always one block; two | Two, which needs no gathering for `page_first`. `layer_first` pays one more copy when it stores |
| Indexers | A chain for each pool; one chain for all | One. A session then moves and frees them too, and its free takes nothing from one that shares its prefix |
| Who opens a session | Loads and backups; backups alone | Backups. The two run on separate threads, so ranks could have paired their opens wrongly |
| Whose page it is | By the tree's node; by its last page's hash | The hash, which outlasts a split |

**SGLang names too few earlier pages in a load.** It leaves out those of the last node that it has. That went unnoticed while each page was found alone, and the first test of a session missed its second turn. The plugin adds them.

## Figures

`engines/sglang_load.py` loads 1.6 GB in pages of 20 MiB from the local node, through SGLang's controller. The machine had a load of 65 to 115 on 32 cores, and eight threads there copied only 1.9 times as fast as one.

| | five loads, s | processor time, s |
|---|---|---|
| before, by the tester on another day | 1.0 to 1.2 | |
| `page_first` | 0.14 to 0.20 | 0.21 to 0.28 |
| the same, in a later run | 0.08 to 0.10, and once 0.75 | 0.19 to 0.21 |
| `layer_first` | 0.30 to 0.39, and once 1.5 | 0.39 to 0.45 |
| the same, in that later run | 0.14 to 0.20 | 0.24 to 0.33 |

The later run froze Python's collector, as SGLang does. Each run had one slow load with as much processor time, a few seconds after the node's start. Its cause is not known.

`layer_first` makes 12,000 views under the GIL. Gathering all 128 pages of a call before storing them took 2.3 s, mostly in fresh memory. Reusing 128 MiB takes 0.7.
8,192 pages take as long with the earlier keys as without them.

A million tokens hit whole from another host, in tiny pages: 16,384 of 160 stretches each, and 262,144 of two. The second missed at first, since 262,144 of our keys exceed a call's 16 MiB.

## Left

- Windows and states are not part of a session.
- The picker's default pattern and SGLang's `kv_hints` are not used.
