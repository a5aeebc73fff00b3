# Holders exited before transient hosts had written

**How it showed.** At a stop of the whole cluster, a transient host whose signal came 0.3 s late lost all that it had yet to write.

**Found by.** An independent tester (a model).

**Cause.** Nodes waited for the signals only of members that may keep shards. A transient host has no drive to fall back on.

**Fix.** They also wait for transient members' signals. Holders then stay for as long as a transient member that stops still answers, up to the time for a handover.

**Test.** `a_stop_of_the_cluster_waits_for_a_transient_host_whose_signal_is_late`.

**Cost.** A stop lasts as long as its slowest transient host's, and half a second longer if one has vanished.
