# An odd `modules.json` kept a version from being checked out or loaded

**How it showed.** An empty file, a list of strings or an entry without `path` made `checkout` and `transformers.load` raise. The folder itself loaded.

**Found by.** An independent tester of [the fix that began to read the file](checkout-hides-weight-files.md).

**Cause.** The checkout took every file of that name for a well-formed one of Sentence-Transformers.

**Fix.** It skips a file or an entry that it cannot read, as vLLM does. The file itself is still in the checkout.

**Test.** `test_an_odd_list_of_modules_does_not_keep_a_model_from_loading` in `test_loaders.py`.

**Cost.** None.
