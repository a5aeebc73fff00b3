# A prune deleted weights that were open from a node's last life

**How it showed.** After a restart of its node, an engine still served a version in place, and a prune deleted it.

**Found by.** An independent tester (a model).

**Cause.** A node knew only the pins of its present life.

**Fix.** Open weights reconnect by themselves, and tell each later life. A node answers a prune no sooner than a second after its start.

**Test.** `a_version_stays_while_an_engine_has_it_open_from_its_nodes_last_life`.

**Cost.** Open weights wake four times a second.

**Replaced.** An engine that took over a second to reconnect was unprotected, so it now [holds a kernel lock](prune-misses-a-stopped-engine.md).
