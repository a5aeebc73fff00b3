# Sizing a cluster from its traffic

**The problem.** The guide had one fleet's figures, and no rule from tokens, sessions and pauses to hardware. Its "3 to 4 cores" was a mean, and the tail is made by bursts.
The goal was a command that comes within a quarter of what `agents` and `workday` measure. **It does for `workday` and one seed of `agents`. It is 30% low on the other two.**

## The choices

| question | chosen | instead of |
|---|---|---|
| The tail | A fluid simulation of 60,000 turns on up to 32 hosts, in about 50 ms | A formula for queues. Turns of one long session queue behind each other, which is over half of `agents`' tail |
| Who has left memory | Whoever has paused for longer than one time, which solves "room for that time = memory" | Simulating each host's order of use, which needs hours of warm-up for real pauses |
| Ended sessions | As many bytes end as are appended | A number of turns for each session, which the contexts and the growth already imply |
| Skewed inputs | Up to three percentiles, log-normal in between | One log-normal. Recorded pauses have a deviation of 1.9 by their p90, and 2.5 by their p99 |
| Unknown layers | An error that names them | Counting them as full attention, which is silently several times too much |

Sharing follows the node: the oldest fetch has a link, and cores are shared evenly. A session that moves goes to the emptier of two hosts.

## The costs

They were set before the first run, and none was changed afterwards. The first three were measured under `agents`' own load, so that workload is no independent test of them.

| s/GB | | source |
|---|---|---|
| receiving; sending | 0.33; 0.14 | [0.47 at both ends](two-cores.md#what-stands-in-the-way), divided as in that page's model. Alone, a fetch costs 0.21 to 0.33 |
| checking what is loaded | 0.08 | [a loaded turn at home](checking-a-byte-once.md) |
| appending | 0.15 | a save at 6 to 7 GB/s with one rank. With eight it is about 0.5 |
| TLS, more at the receiver; the sender | 0.10; 0.20 | [its profile](cost-of-a-byte.md#tls) |
| packing bf16; fp8; unpacking | 0.28; 0.35; 0.08 | [the same page](cost-of-a-byte.md#when-to-pack) |
| the holders' part of a read; all of a write | 0.25; 1.0 | [0.59 and 1.07 in all nodes](cost-of-a-byte.md#the-drives) |

## Against replays

`bench/sizing.py TRACE --plain` gives the command a trace's percentiles and its header. The measured figures are [the journal's own](two-cores.md), and nothing was replayed for this.

| ms | its tail | on cores that take a third longer | measured | its median | measured |
|---|---|---|---|---|---|
| `agents`, seed 1 | 1,951 | 4,501 | 2,204 | 53 | 116 |
| seed 2 | 1,715 | 4,113 | 2,495 | 49 | 122 |
| seed 3 | 1,844 | 4,086 | 2,635 | 49 | 111 |
| seed 1 with TLS | 5,632 | cannot keep up | **20,140** | 75 | 1,259 |
| `agents-small`, seed 2 | 1,828 | 5,198 | **477** | 46 | |
| `workday`, seed 1 | 408 | 405 | 391 | 4.5 | 6.4 |
| seeds 2; 3 | 346; 363 | | 394 to 409 for seed 11, by keys | | |

These have only [figures of an earlier replayer](third-round-benchmarks.md), which checked no hit, on other seeds:

| ms | its tail | measured |
|---|---|---|
| `workday --load 1.5` | 1,082 | 611; 1,084 |
| `workday` with fp8 | 510 | 572 |
| `turns` on 100 Gbit/s; with no cap | 92; 90 | 79; 44 to 55 |

- **`agents`.** It has hosts 39 to 41% busy, and they were 51%. It leaves out standby copies and the replayer's probes, and its append takes 1 ms where the measured one takes 39. It expects 7.5% of the link, and 6% was measured.
- **TLS.** It has 55% busy, and they were 79%. That run also tipped into waits for memory and misses.
- **`agents-small`** is four times too high. That run's tail is four turns, and a byte cost 0.35 s/GB there. Its longest session also stands for a larger share than the percentiles say. Which of these it is was not traced.
- **`workday`.** It reads 7.1% of turns from drives, where `bench/model.py`'s exact order of use has 5.5%. It writes 158 MB/s on all hosts. Its 0.11 cores a host are a third of the measured 0.31, since with blocks of 16 KiB the cost of calls decides.

The simulation itself is tested against Erlang's formula for one queue with equal jobs.

## Models

Bytes for each token equal the growth of transformers' own cache for nine small models: Llama, DeepSeek V3, Gemma 3 and 4, gpt-oss, Llama 4, Qwen3.5, Falcon-H1 and Granite.
States are within 1% for windows. Recurrent ones are 6 to 22% low there, since convolutions' states are left out. Llama 4's chunk counts as half full.
DeepSeek V4, indexers and the other spellings were only read from transformers' configurations. vLLM pads states to whole pages, which is not counted.
