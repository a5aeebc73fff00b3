# A publish kept FSDP from freeing its parameters

**How it showed.** The trainer ended with "Trying to resize storage that is not resizable".

**Found by.** An independent tester (a model).

**Cause.** `numpy()` fixes the size of a tensor's storage for good.

**Fix.** A tensor in resizable host memory is copied, as one on a GPU is. Its bare address would dangle if the trainer freed it during an asynchronous publish, or after a timeout.

**Test.** `test_a_trainer_can_free_what_it_has_published`.

**Cost.** A publish from host memory needs as much again while it lasts.
