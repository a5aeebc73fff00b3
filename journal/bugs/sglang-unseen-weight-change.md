# SGLang stored pages after an unannounced change of its weights

**How it showed.** A plugin negated a parameter, and another engine loaded the pages of the next request. Also, the gauge stayed at 1 after the storage was cleared.

**Found by.** Its author, by reading.

**Cause.** The weights were compared only at a flush or an update.

**Fix.** The writing thread waits for a look by `fingerprints.Watch` that began after its pages were computed. The gauge follows all reasons not to share.

**Test.** `test_a_change_that_nobody_announces_reaches_no_other_engine`.

**Cost.** Looks take up to a tenth of one thread's time, and delay a write by up to a second.
