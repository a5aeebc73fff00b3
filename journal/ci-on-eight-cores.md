# CI on eight cores

**The problem.** `.ci/run` took 38 to 46 minutes on 32 cores, and must now end within 90 on 8 cores and 32 GiB. It ran one suite at a time there, and the engines' tests two files at a time.

These are minutes of processor time, beside other work.

| | |
|---|---|
| the tests' build; the optimised one | 52; 39 |
| Rust's tests, which all passed at a load of 35 to 55 | 56 |
| the engines' tests, with most engines forked but before their pages were frozen | about 160 |

## The engines

Nearly all of an engine's start is imports, and each of its three processes makes them again. No module was compiled anew, and Debian's optimised Python saved only an eighth.

| vLLM with a tiny model, until its first answer | processor time | memory |
|---|---|---|
| spawned, as for users | 55 s | 2.6 GB |
| forked | 29 s | 1.7 GB |
| forked, with `gc.freeze` before each fork | 20 s | 1.2 GB |

So under 16 cores the engines fork, and no test or assertion changes. A fork could hide a plugin that loads in only one process, so the main file of each engine and the tests of vLLM's releases still spawn.
So do those with LMCache: vLLM's worker inspects every module that is loaded, and fails on one of LMCache's.

Four files at once, beside compilers, ran out of memory. The file with two ranks took 15 GB while it spawned.

## The guests' check

It failed on 32 cores with five turns that "fell back although their shard could answer". We had suspected [the news of outages](news-of-an-outage.md), but each case that was printed shows a shard that really was silent for over a second.
Other calls to it took 1.5 to 2 s, and a handover 3 s. Ordinary calls took 0.1 to 1 s, so the guest was saturated. The judge knows only stalls of 200 ms, and [saw no cause](bugs/slow-handover-makes-turns-fall-back.md).

So it was given the optimised build, and eight processors where it would have had two.

**That was not enough.** On eight idle cores it failed again, with one such turn during a SIGTERM, and calls still took 0.1 to 0.9 s.
The question for one machine of 32 cores: does the guest keep up, and the check pass, with more processors?
With 24 it passed five runs of five, each of which took the guest about 600 s of processor time. So it now has 24, and is skipped under 32 cores. Its load, seed and judge are unchanged.

That avoids the saturation, and mends nothing. The optimised build has no debug assertions, and the tests' own was not tried with 24 processors.
In three of the four cases that were printed, the turn fell back 0.1 to 1.1 s after its shard's new token. Silence [now counts from that token](bugs/slow-handover-makes-turns-fall-back.md).

## Two tests that rested on timing

Both failed in the first whole run. An independent reviewer (a model) read the replacements.

- **Sessions with one prompt** were sought by their last keys at once, although the index promises those within a second. It failed 2 runs of 9, and now waits for that second.
- **The heap after 2,400 frees** might grow by 16 bytes for each. It really grows by 17.5, which fits the names that a shard remembers, up to 16,384. It had passed because its baseline still held what a node keeps for a few seconds.
  The baseline is now taken at rest, and the bound allows for those names.

A third, which has a lost put explained, failed about one run in twenty under load. It asked after the holder's restart, when the empty chain may be freed already. Asking sooner and asking again did not help, so it now asks while the holder is down.

## The whole run

With the libraries built already, the builds took 12 minutes, the guests 6, and the tests of Rust, Python and the upgrade 13. The engines reached their last files after 26.
There three files that spawn ran side by side, beside a linter, and the machine ran out of memory. So those now run after the others, two at a time. The two largest filled the memory even by themselves, and so run alone.

## A processor without AVX-512

At 167a1bc2 the whole run took 62 minutes on eight such cores with 64 GiB, with third-party crates built. One test failed, every time: vLLM's kernels for DeepSeek V4 are only in its library for AVX-512 BF16, so it cannot load that model.
The test is now skipped on such processors. `test_vllm_groups.py` still compares the bytes of those layers there.
