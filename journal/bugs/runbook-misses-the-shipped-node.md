# The runbook's commands did not find a node of the shipped unit

**How it showed.** As the node's user, `tensorkeel status` found no socket. A bare `tensorkeel doctor` judged the default settings, and failed a healthy node.

**Found by.** An independent tester of the operator's tools.

**Cause.** The runbook exported neither `TENSORKEEL_SOCKET` nor `TENSORKEEL_CONFIG`.

**Fix.** It exports both. The commands are unchanged.

**Test.** `the_runbook_names_the_socket_and_the_settings_of_the_shipped_unit`.

**Cost.** None.
