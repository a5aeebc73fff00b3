# SGLang with an adapter took a partial version for a whole one

**How it showed.** Two engines with LoRA switched to a version that lacked a `k_proj`. Each kept its own, and they exchanged wrong pages.

**Found by.** An independent tester (a model).

**Cause.** LoRA wraps layers after the first load. The check of a later load no longer found their parts, and skipped them silently. A missing weight was excused on the strength of that check.

**Fix.** The check looks through the wrappers. If it still cannot find a part, a version that lacks a weight is unknown, and shares nothing.

**Test.** `test_a_gap_is_seen_under_an_adapter_and_not_ruled_out_in_a_rearranged_weight`.

**Cost.** A model whose kernels rearrange its weights shares nothing after a switch that lacks even an unused one.
