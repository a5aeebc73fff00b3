# Drives that failed after the start left sessions without a second copy

**How it showed.** Every write to any drive failed. A session that was appended then was lost with its home.

**Found by.** Not recorded.

**Cause.** Standby copies were turned on only where no drive had opened.

**Fix.** A node offers its sessions to standbys while all its drives count as failed. That is not enough: a failed drive counts as good between its tries,
and the drives that matter are the other hosts'. So the writer also reports each batch that it gave up, or that only its own host could take, and those sessions are offered too.
A node takes offers whatever the state of its own drives, unless `spare_copies` is `never`.

**Test.** `a_session_that_no_other_host_s_drives_take_gets_a_standby`.

**Cost.** The traffic of standby copies, into idle memory, while writes fail. Nodes with drives now also stand by for nodes without.
