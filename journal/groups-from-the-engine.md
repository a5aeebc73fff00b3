# Asking vLLM which pages a hit needs

**Problem.** The connector knew three kinds of layer, one block size and one group with full attention. DeepSeek V4 has five groups, with pages of 256, 64, 64, 8 and 4 tokens.
V4.1, GLM-5-Next and Qwen4 have a ring, and Llama 4 has chunks. All were refused.

| option | |
|---|---|
| Add those kinds to the list | 0.35 had already replaced the classes in it, and 0.36 has further managers |
| Ask for `requests_sliding_window_replay`, and store only compressed pages | Only for DeepSeek, and it changes what the engine computes after its own hits |
| Call each manager's `find_longest_cache_hit` on a pool that has everything | The most exact. It takes time in proportion to the context at each step back, and its arguments differ among releases |
| **Make each group's own manager, and ask it `prefix_cacheable` and `get_num_skipped_tokens`** | Chosen |

A group that skips no token belongs to the block, one that skips some to the checkpoint, and one that vLLM does not cache is left out.
A manager that skips none and yet drops pages is refused, which today is `RSWAManager`. A checkpoint is still saved only if vLLM has cached each of its pages under that very prefix. So an unknown manager should cost hits, and no token.

A block is as long as vLLM's scheduler makes it, and has several pages where a group's are shorter. Models that were served before keep their keys and bytes.

## What was compared

| | how | |
|---|---|---|
| DeepSeek V4 | tokens, against a cold run | vLLM runs it without AMX once prefix caching is forced on. 0.32 needs two entries that `engines/install` adds |
| Llama 4; Gemma 4 with two full groups of shorter pages | tokens, against vLLM alone | |
| V4.1, GLM-5-Next, Qwen4 | bytes of every page in vLLM's own hit | The layers are written by hand after their source. No model ran |

**The first test of V4 passed and showed nothing.** With vLLM's dummy weights every token is equally likely, and another prompt's blocks gave the same answer. The control found that.

With Granite and `--prefix-match-unit 16`, our hits end on whole blocks and gave the cold run's log probabilities to three digits. vLLM's own finer hits did not, on the CPU. That was one run by hand.

vLLM alone can have one block more of Llama 4 than we do: it also keeps the chunk's pages that the answer has filled.

## Left

- Each checkpoint of a chunk is stored whole, although it extends the one before.
- Events are not published where a block has several pages of the first full group.
