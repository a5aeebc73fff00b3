# A write of a few numbers escapes the quick look

**How it showed.** One element of a matrix was written through `.data`, and the next look saw no change.

**Found by.** Its author, by reading.

**Cause.** Such a write moves no counter. A quick look reads the edges of each matrix and audits 16 MiB, other ones each time. On a model of 1,274 MiB the 41st look saw it.

**Fix.** None is kept. The adapter for transformers, and a vLLM in its caller's process, audit everything for each new request. A server's looks are quick, unless a call to its workers has raised a doubt.

**Attempt.** A full audit in each look does see the write. On that model and one core it took 523 ms of processor time, a quick look 58 ms, and a step 151 ms (medians of five).
So a vLLM in its caller's process would decode at a third of its speed, and each request of an idle server would wait for three steps more.
And it does not end the wrong answer: only a thread or another process writes between two full audits, and what is computed between its write and the next look is shared however thorough that look is (`vllm-misses-a-write-between-looks`).
The attempt shortens that time from many looks to one.

**Test.** `known_issues/sparse-write-escapes-a-look.py` is expected to fail.

**Since.** [A label](../following-vllm.md#which-model-this-is) has replaced this guess, and the script of the known issue has become a passing test.
