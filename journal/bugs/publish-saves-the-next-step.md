# A publish in the background saved the trainer's next step

**How it showed.** Of 20 asynchronous publishes of a model from `from_pretrained`, 7 saved later numbers than they were given, and 13 failed.

**Found by.** An independent tester (a model).

**Cause.** The fix of [FSDP's crash](publish-breaks-the-trainers-next-step.md) copied only tensors whose storage can be resized. Other threads read the rest later.

**Fix.** Every tensor in the caller's memory is copied first.

**Test.** `test_a_trainer_can_go_on_while_tensors_that_it_does_not_own_are_published`.

**Cost.** A publish of tensors that are mapped from files needs memory for a copy too. Publishing the folder needs none.

**Wrong guesses.** None.
