# A training loop's checkouts filled the disk

**How it showed.** Each step left a folder with its own tokenizer, although its version was pruned.

**Found by.** An independent tester (a model).

**Cause.** Nothing removed a checkout.

**Fix.** A new checkout removes those of its model's deleted versions. It spares the latest four, and those on which a process holds a lock: the first that it used of each model, and its latest.

**Test.** `test_the_checkouts_of_deleted_versions_go_unless_a_process_uses_them`.

**Cost.** From a model's fifth checkout on, each lists the catalog.

**Options.** Hard links would change the files' times, which a starting engine takes for a change of its weights.
