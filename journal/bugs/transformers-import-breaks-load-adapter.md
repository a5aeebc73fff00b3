# Importing the adapter for transformers broke `load_adapter`

**How it showed.** After `import tensorkeel.engines.transformers`, `model.load_adapter()` raised `TypeError` for every model in the process.

**Found by.** An independent tester (a model).

**Cause.** Our wrapper of `_load_pretrained_model` gave two parameters other names, and transformers' integration of PEFT passes them by keyword.

**Fix.** The wrapper has the original's names.

**Test.** `test_the_step_that_our_loader_wraps_takes_its_arguments_by_keyword_as_load_adapter_gives_them`. The tester's script, which needs PEFT, passes too.

**Cost.** None.

**Wrong guesses.** None.
