# SGLang served half of each version after a switch failed on one rank

**How it showed.** A pipeline was switched to a version that lacked a tensor of its last stage. It reported success and gave the tokens of neither version.

**Found by.** An independent tester (a model).

**Cause.** Each rank checked and rolled back its own load, and only the first stage answers the server.

**Fix.** Ranks that load in step exchange their outcomes after filling too. Stages note theirs in their group's store. The server asks for those before it admits prompts again, and has the switch undone if one has failed (`sglang_stages.py`).

**Test.** `test_sglang_parallel.py`, with a gap in each stage and on one of two ranks.

**Cost.** A pipeline's switch returns only once its last stage has loaded. A stage that cannot go back ends the engine.

**Wrong guesses.** At first only stages that had loaded flushed. SGLang counts flushes on each stage, and the next one timed out.
