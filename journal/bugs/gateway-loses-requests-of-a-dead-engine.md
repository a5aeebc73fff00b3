# The gateway hung or failed a dead engine's requests

**How it showed.** They hung if its host fell silent, and got HTTP 500 if only its worker died.

**Found by.** An independent tester (a model).

**Cause.** Envoy retried only after a reset or a failed connection, and never probed a silent one.

**Fix.** TCP keepalives and a limit on unacknowledged data, both 15 s. Status 500 is retried.

**Test.** `engines/tests/test_gateway.py`.

**Cost.** A request that itself causes status 500 is tried three times.

**Limits.** With real engines, `gateway-hangs-requests-of-a-dead-host` timed out twice on a busy machine, without a verdict. It stays a known issue until it has passed.
