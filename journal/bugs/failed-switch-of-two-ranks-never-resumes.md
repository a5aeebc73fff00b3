# A failed switch left vLLM stuck, or came back with the next reload

**How it showed.** After a switch that failed half way on two ranks, `/resume` failed for good. And after a refused switch, a reload without a path loaded the refused version.

**Found by.** An independent tester (a model).

**Cause.** vLLM reads the ranks' answers only up to the first failure, and [only refusals made up for that](vllm-dies-after-a-switch-without-its-node.md). It also notes the new path before it asks the loader.

**Fix.** The last rank alone reports any failure of a reload. A refusal puts the former path back.

**Test.** The tests of failed and refused switches in `test_vllm_reloads.py`, with one rank and two.

**Cost.** One more exchange among the ranks for each reload.

**Wrong guesses.** None.
