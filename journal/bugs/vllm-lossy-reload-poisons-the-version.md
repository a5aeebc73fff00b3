# A lossy reload in one vLLM gave wrong tokens in others

**How it showed.** One engine switched a gpt-oss to a new checkout, and an engine that had started with that checkout gave wrong tokens. The reverse too: an engine whose first version had an unused tensor shared nothing after any switch.

**Found by.** An independent tester (a model).

**Cause.** We concluded from the names of the tensors that our loader gave that the engine held them. vLLM's reload leaves gpt-oss's experts and sinks old, and on some processors Mamba's `conv_weights`. It fills Qwen3's experts there, but not as a start does.

**Fix.** Each rank hashes its parameters and buffers after a start from a checkout, and after a switch. One that started leaves a witness of that hash in the layer (`vllm/witnesses.py`).
One that switched joins the version's namespace only when it finds a witness of its own hash. Until then its namespace covers the hash, so that it shares with its like. Engines whose layers hold mere slices of the version count as alike, whatever their numbers of ranks.
If the reload has skipped a tensor (`vllm/reloads.py`), or a witness of the same hardware and settings differs, it logs an error and shares nothing.
On the CPU, vLLM also leaves the packed copy of a tied head old. That changes no page and is in no hash, so we pack it again.

**Test.** `engines/tests/test_vllm_reloads.py`, and `test_an_engine_whose_reload_gives_other_tensors_than_a_start_does_is_kept_apart`.

**Cost.** SHA-256 of the model at each start from a checkout, and at each switch. Two puts of one byte for each rank every five seconds. Other engines that have switched and differ in their number of ranks share only if each has a witness. What an engine stored before its witness came is missed once.

**Wrong guesses.** That it would do to see every tensor written: Qwen3's experts are. Putting the hash in every namespace would need no witness, but would end the sharing among engines with different numbers of ranks.
