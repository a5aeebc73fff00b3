# One address made health probes fail

**How it showed.** Under a flood of silent connections from one address, every probe failed that asked 20 ms after connecting. Kubernetes would end the node.

**Found by.** The independent audit of security.

**Cause.** At its bound the HTTP port closed the oldest connection, whoever had made it.

**Fix.** It closes the oldest of the address that has the most, as the peers' port does.

**Test.** `idlers_from_one_address_displace_only_each_other`.

**Cost.** A count over 256 connections for each new one, and only at the bound.
