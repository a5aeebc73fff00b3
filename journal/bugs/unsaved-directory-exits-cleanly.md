# A node that could not save its directory exited with 0

**How it showed.** The stop only logged a warning, although the sessions were lost.

**Found by.** An independent reviewer (a model), by reading.

**Cause.** `Checkpoints::save` returned nothing.

**Fix.** The node exits with 1 unless all its checkpoints are written, also after a second signal.

**Test.** `a_node_that_cannot_save_its_directory_does_not_end_well`.

**Cost.** None.
