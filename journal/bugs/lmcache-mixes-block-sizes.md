# Through LMCache, CPU engines with different block sizes gave each other wrong tokens

**How it showed.** Engines with `--block-size` 32 and 128 shared objects, and 10 of 10 answers were wrong.

**Found by.** An independent tester of the clients and connectors, who also wrote the fix.

**Cause.** The CPU's kernels arrange a page by its size and by the instruction set. LMCache copies pages as they are, and the model's name covered neither.

**Fix.** On the CPU the name also covers the block sizes, the architecture and AMX. Two kinds of processor were not tried.

**Test.** `test_an_engine_with_larger_blocks_gets_no_object_whose_pages_are_arranged_otherwise`.

**Cost.** On the CPU the names change once, so what LMCache has stored is missed.
