# Engines with different settings shared pages

**How it showed.** Through LMCache, two engines whose `hf_overrides` were functions of one name shared pages, and one gave wrong tokens.

**Found by.** An independent tester (a model).

**Cause.** We listed the settings that matter, and named them as they were given.

**Fix.** Both names now cover the configuration in effect, and every setting and variable that `vllm/settings.toml` does not excuse. A model sorted that list by reading, and did not try each entry.

**Test.** `test_overrides_count_by_what_they_do`, and `test_each_setting_and_variable_of_vllm_is_in_one_class`, which fails when vLLM gains one.

**Cost.** All names change once. LMCache's now changes with vLLM's version too.
