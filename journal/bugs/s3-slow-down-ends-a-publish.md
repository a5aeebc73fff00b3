# Half a second of `503 SlowDown` ended a publish

**How it showed.** A store refused reads for 5 s, and a publish with a timeout of 60 s gave up after 0.5 s.

**Found by.** A review against S3's documents.

**Cause.** Retries were counted, at four, whatever the timeout.

**Fix.** They go on for nine tenths of the timeout, with pauses of up to a twentieth, so that the store's own answer ends the publish and not a bare timeout. The library's default of ten would also have ignored the timeout.

**Cost.** `object_store` retries a refused connection by the same rule, so a wrong endpoint is reported only after that time.

**Tests.** `python/tests/test_busy_store.py` refuses the listing and a read five times each.
