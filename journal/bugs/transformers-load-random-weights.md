# `transformers.load` gave a random model

**How it showed.** A folder with `pytorch_model.bin` loaded as freshly initialised parameters.

**Found by.** The independent audit of the engines' adapters.

**Cause.** An empty or partial `state_dict` went to `from_pretrained`, which only logs what is missing.

**Fix.** `load` raises if there are no safetensors, or if any parameter is missing.

**Test.** `test_loaders.py::test_transformers_makes_up_no_parameter`.

**Cost.** None.
