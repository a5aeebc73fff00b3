# A huge quota raised `OverflowError`

**How it showed.** `set_quota(2**64 - 1)` raised `OverflowError`, where bad arguments are promised to raise `ValueError` or `TypeError`.

**Found by.** The independent tester who checked the promises.

**Cause.** The binding converted the number before it checked the range.

**Fix.** That is a `ValueError` now, as for counts.

**Test.** `test_a_quota_out_of_range_is_a_value_error`.

**Cost.** None.
