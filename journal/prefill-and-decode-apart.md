# Prefill and decode apart

## The problem

Saves are asynchronous, so a prefiller answers before its last blocks are stored. The decoder looked at once, missed, and silently computed the prompt again: no full hit in
ten, with SmolLM2 in float32. With a session it was worse, since the decoder's `open` fenced off the saves that were still to come.

## The options

Only the second was built.

1. The prefiller finishes its saves inside the step, before it answers. That needs no protocol and no timeout. But vLLM cannot delay one answer alone, so every request
   in the batch would wait for the copy, on the engine whose throughput the split is meant to raise.
2. **The decoder waits.** Told `do_remote_prefill`, its worker reads the session or the keys every 10 ms, without moving anything, until it holds all whole blocks of the prompt.
   Only then does it open the session. Each read fetches what has been stored so far, so a decoder that is asked early receives blocks during the prefill.

The price is a timeout: a decoder cannot tell a dead prefiller from a slow one, so it gives up when no block has come for `timeout` seconds. A prefiller that knows that its
node is down, or that a save has failed, says so in its answer, and then nobody waits.

100 handovers of 100 were full hits, eight at a time, half of them in sessions, on a machine with several times more work than cores.

## Wrong guesses

The test of 100 handovers also passed without the waiting, because the tiny model's saves beat the proxy. Each save now takes 0.3 s there.

The first run showed no hit at all. vLLM replaces the decoder's count of cached tokens with the prefiller's, from a field that it adds to `kv_transfer_params`. The test leaves that field out.
