# A node whose data directory hung never ended on SIGTERM

**How it showed.** It went on answering 35 s after the signal.

**Found by.** An independent tester (a model).

**Cause.** The write of the saved directory had no timeout.

**Fix.** It is given up after 20 s. If shards were to be saved, the node exits with 1.

**Test.** `a_node_whose_disk_hangs_gives_up_saving_its_directory`.

**Cost.** None.
