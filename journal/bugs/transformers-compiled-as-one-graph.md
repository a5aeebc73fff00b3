# A `forward` that is compiled as one graph ran out of graphs

**How it showed.** With `torch.compile(model.forward, fullgraph=True)`, `generate` raised `FailOnRecompileLimitHit` in the first or second turn. Without `Sessions` it did not. `torch.compile(model)` works.

**Found by.** An independent tester of the fixes to the adapter.

**Cause.** The trial calls of `Sessions` took five of Dynamo's eight graphs. And the hook on the base model is traced with the `forward` around it. It cut a list of tokens, which tied each graph to one length of the cache.

**Fix.** The trials run uncompiled. The hook compares two numbers, and touches the list only if the cache has been cropped. Four turns now take four graphs.

**Test.** `test_a_forward_that_is_compiled_as_one_graph_takes_turns`, which was expected to fail. It now also compares the answers.

**Cost.** While a `Sessions` is being made, the compiled functions of other threads run uncompiled too. With torch 2.5 the trials are still compiled.
