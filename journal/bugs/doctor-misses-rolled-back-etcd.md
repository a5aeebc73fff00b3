# `doctor` passed a node that could not start

**How it showed.** Its etcd had gone backwards, or its port was taken.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause.** The doctor compared only the cluster's id with the watermark, and never tried the ports.

**Fix.** It makes the checks of a joining node without writing anything, and looks for a recorded refusal. Unless the node runs, it binds each of its ports for a moment.

**Test.** `the_doctor_fails_a_node_whose_etcd_has_gone_backwards_or_whose_port_is_taken`.

**Cost.** None.
