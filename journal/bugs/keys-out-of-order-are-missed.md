# Keys were missed in another order than they were put

**How it showed.** Another host found each of ten keys alone, but none of `[k5, k0]`.

**Found by.** An independent tester (a model).

**Cause.** A chunk's fetch was filed under the position of its first key, even if an earlier position wanted a key in its middle. The search did not wait for it.

**Fix.** It is filed under the position that needs it now.

**Test.** The story `keys_that_were_put_elsewhere_are_found_in_any_order`.

**Cost.** None.
