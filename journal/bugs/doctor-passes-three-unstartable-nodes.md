# `doctor` passed three more nodes that could not start

**How it showed.** It exited with 0 for `http` and `listen` on one port, for a `data_dir` that another node had locked, and for a `socket` that was a directory.

**Found by.** An independent tester of the operator's tools.

**Cause.** It bound each port alone, and looked at neither the lock nor the socket's own path.

**Fix.** It holds the ports together, and looks at both. It finds the lock in `/proc/locks`, since to try it could fail a node that is starting.

**Test.** `the_doctor_fails_a_node_whose_ports_clash_or_whose_socket_is_a_directory` and `the_doctor_fails_a_node_whose_data_directory_is_locked`.
That file does not list locks on every file system or from other containers. There the lock is not noticed.

**Cost.** None.
