# A `forward` that is compiled as one graph runs out of graphs

**How it showed.** With `torch.compile(model.forward, fullgraph=True)`, `generate` raised `FailOnRecompileLimitHit` in the first or second turn. Without `Sessions` it did not. `torch.compile(model)` works.

**Found by.** An independent tester of the fixes to the adapter.

**Cause.** The trial calls of `Sessions` take five of Dynamo's eight graphs, and the caches that turns pass in need further ones.

**Fix.** None yet. The tester dropped the trials' graphs, and the third turn failed instead. No token is wrong.

**Test.** `test_a_forward_that_is_compiled_as_one_graph_takes_turns`, which is expected to fail.

**Cost.** None.
