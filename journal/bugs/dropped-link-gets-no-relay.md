# Two hosts between which a firewall dropped packets sometimes got no relay

**How it showed.** Each of two hosts dropped what it sent to the other. In about one run of ten, opens failed and a read missed for up to 10 s. That was the control of [another bug's script](rejected-link-gets-no-relay.md), which had once failed unexplained.

**Found by.** An independent checker who reran all reproducers.

**Cause.** A link counted as stuck only while bytes were in flight. What a host's own firewall drops never is: the kernel counts it as unsent. So no helper was sought.

**Fix.** Unsent bytes count too, if the peer has room for them. A paused peer whose buffer is full has none.

**Test.** `bytes_that_cannot_leave_this_host_are_outstanding_unless_the_peer_has_no_room`, which covers the rule and no firewall. Side by side, the checker's script failed in 15 of 144 runs without the fix, and in none of 144 with it.

**Cost.** None.
