# Models went on sharing after the code that they call was replaced

**How it showed.** A transformers model saved blocks under its plain namespace after `torch.nn.functional.silu` had been replaced. vLLM did so after a class was patched, or a scale inside an attention kernel was changed, and an untouched engine then gave wrong tokens.

**Found by.** Its author, by reading.

**Cause.** The adapter for transformers checked each layer's `forward` and the functions of the model's own file, but not what those call. vLLM's checked no code at all, and no object that is not a torch module.

**Fix.** `patches.Patches` serves both. It follows the names in each `forward` to methods, functions and torch's own, and reports those that are not the libraries'. transformers shares only while there are none, and while no foreign mode intercepts torch. vLLM shares while they are the same as at its start, since its plugins are named elsewhere. It also watches the numbers of its layers' kernels.

**Test.** Three more cases of `test_a_model_shares_only_while_it_is_as_its_namespace_says`, two of `test_a_change_that_bypasses_vllm_ends_the_sharing_until_it_is_undone`, and `test_a_patch_of_what_the_model_does_not_call_ends_no_sharing`. The unpatched layers of about 500 of transformers' model files gave one false alarm, `torch.threshold`, which is mended.

**Cost.** Each look compares a few hundred more attributes.

**Wrong guesses.** That it is enough to ask whose code a function is: `silu = torch.tanh` is torch's own. Its name must match too. An independent tester (a model) then showed the same with Cohere's `rotate_half` in Llama, and that following names alone loses what the package `kernels` has wrapped. So all functions of a model's file are checked as well.

**Left.** A process can always deceive a check that runs in it. A change that comes and goes between two looks is not seen (`vllm-misses-a-write-between-looks`), nor is code that is reached only through a table or a compiled extension.
