# One engine's metrics filled the picker's memory

**How it showed.** A page that did not end took the picker from 21 MiB to 2.4 GB.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause.** The whole body was read.

**Fix.** Reading stops at 16 MiB, and the load is taken from that much.

**Test.** `a_page_of_metrics_that_does_not_end_is_cut_short`.

**Cost.** Gauges beyond 16 MiB are not counted.
