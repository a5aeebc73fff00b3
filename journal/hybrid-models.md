# Hybrid models in vLLM

## The problem

Without `SupportsHMA`, vLLM turns its hybrid cache manager off. Qwen3.5 and Falcon-H1 then did not start, with an error that was not ours. Gemma stored every
windowed layer whole, and the engine's own capacity fell from 118,987 tokens to 65,536.

To resume after block *n*, a request needs all *n* blocks of full attention, but only the last window or state of the other layers: a checkpoint.

## Where a checkpoint goes

Only the first was built, so the comparison is reasoned and not measured.

1. **A short chain of keys of its own**, derived from the hash of block *n*. It is put in one call and resolved from its first key, which is the node's fast way.
   Any request with that prefix can use it, in a session or not. The price: windows that overlap are stored twice, and `free`, `move` and `prefetch` do not reach it.
   For Gemma 3 27B a checkpoint would be about 440 MB, so a short turn writes more than storing every layer whole would. For gpt-oss it is 128 tokens.
2. A key for each page of a window, shared between checkpoints. Nothing is stored twice, but each lookup is a stretch from the middle of a chain, which is the node's slow way.
3. At the tail of the session, replaced each turn. Frees and moves would carry it. But a rewind would find nothing, and so would the common turn whose prompt leaves out
   the last answer's reasoning. Requests without a session would need the first option anyway.

## Which checkpoints, and finding the nearest

A state changes in place, so a page is safe to read only once vLLM has cached it under that very prefix. The connector therefore saves the checkpoints that vLLM keeps itself,
and checks each page's hash first. That also makes the count of cached tokens equal to vLLM's, which is what the tests assert.

There is no index of checkpoints. The worker steps back from the end of the cached prefix, one small call a block, for at most `timeout`. Each step stands for a block that
has to be computed again anyway. A mark in the blocks of full attention would save those calls, but a block is often stored before anyone knows that a prompt will end there.

## What a session's move and free reach

A move left the checkpoint behind, so the next turn fetched it after all. Only the first of these was built.

1. **Put it as before, and also append it behind the session's blocks.** The two have the same chunks, so memory holds them once, and a move, a prefetch or a spare copy brings them.
   Nothing changes for readers, and a request that is aborted half way loses nothing. The price is a second copy out of the engine, off the turn's path, and a second write to disk.
   **A free still leaves the checkpoints** until they are evicted. Blocks after the last checkpoint are no longer saved in a session, since nobody could resume from them.
2. The last few in the session only. A free would drop them all. But a longer rewind and every other session would find none, each turn would write them all again,
   and a move would carry them all.
3. All of them between the session's blocks. An open would fetch every one, and blocks would leave the positions at which their keys are found.

For a free to reach them, the directory would have to know which chains belong to a session.

## SGLang and transformers

SGLang decides itself which pages of a window or state to back up, and asks for the longest prefix that has them. They are put by their keys, and found by the same stepping back.
Its attention on the CPU writes a window at that pool's indices and reads it at the full pool's, so two engines disagreed even after a miss. The tests' shim corrects that.
With Mamba or linear attention its prefix cache refuses to start on the CPU, so that pool shares the code but has never run.

transformers has a state only for the last token that it has computed. A key for each token would make the search 32 times longer, so `restore` computes the prompt up to a block's
end and takes the checkpoint there.

## Wrong guesses in the tests

- **The control with an altered state passed unchanged tokens**, for both recurrent models. With transformers' initial weights such a layer forgets within a few tokens,
  so every test of equal tokens had been blind to the state. The models now have a slow decay, and the control changes the tokens.
- Two tests compared a turn with a cold run of the whole prompt, and the linear model differed, from the fourth and the tenth token on. It runs only in bfloat16, where the cuts
  of a prefill change the rounding. Given the same earlier turns, vLLM alone gives exactly our tokens.

## With speculative decoding

It was refused because it had never run. With n-grams nothing else was needed: only final tokens have hashes, and the namespace already names the states' shapes.
With EAGLE or MTP, vLLM keeps a prompt's checkpoint one block earlier. Looking for it at the usual place stored none, so a turn on another host found 0 tokens where vLLM alone found 544.

`test_vllm_speculation.py` compares tokens, hits and the counts of accepted drafts with vLLM alone: windows with n-grams, and linear attention with n-grams and with MTP.
vLLM's build for the CPU lacks a kernel for the last two, so Triton's interpreter runs them. EAGLE, draft models and Mamba were not run.
A draft's layer can make vLLM split full attention into two groups, as it did with two layers of each kind. That is still refused.
