# A switch under load left SGLang with the old weights' pages

**How it showed.** `/update_weights_from_disk` beside a request answered 400 after it had loaded the weights, and the engine gave wrong tokens.

**Found by.** An independent tester (a model).

**Cause.** SGLang refuses a flush while a write to the storage is unacknowledged, or its last batch is still listed. The second happens without any backend.

**Fix.** Around that flush, `sglang_settling.py` pauses the scheduler as `retract` does, and polls until no transfer is left. A pipeline's stages get the request one after the other, so there a flush that waits for all of them comes before the load.

**Test.** `test_a_switch_beside_a_request_leaves_no_page_of_the_old_weights`, and its like for a pipeline.

**Cost.** A switch waits for the write that is under way. A pipeline that is paused with pages in use refuses the switch after two minutes.
