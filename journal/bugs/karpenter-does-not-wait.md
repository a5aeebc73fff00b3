# Karpenter would not have waited for a node to stop

**How it showed.** Only by reading. A machine would have gone without the ten minutes in which a node hands over last copies.

**Found by.** An independent reviewer (a model), by reading.

**Cause.** Karpenter neither evicts nor awaits a pod that tolerates its taint, and the chart tolerated every taint that drains.

**Fix.** The node's pod does not tolerate `karpenter.sh/disrupted`.

**Test.** `test_karpenter_must_evict_a_node_and_wait_for_it` checks the installed tolerations. Karpenter itself has not run.

**Cost.** A pod that is deleted on such a machine does not come back.
