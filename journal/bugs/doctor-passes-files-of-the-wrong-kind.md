# The doctor passed more nodes that could not start

**How it showed.** A socket's name was that of a file, of the data directory or of another node's socket. The data directory was a link that led nowhere, or `lock` or `watermark` was a directory. The doctor exited with 0.

**Found by.** An independent tester of the operator's tools.

**Cause.** It did not look.

**Fix.** It fails each. Another node's socket is noticed only if `--name` is given, since otherwise whichever node answers is meant.

**Test.** `the_doctor_fails_a_node_whose_files_are_of_the_wrong_kind` and `the_doctor_fails_a_node_whose_socket_is_another_s`.

**Cost.** None.

A second tester found that a socket could also be a link to nowhere, or one of the node's own files. Those fail too.
