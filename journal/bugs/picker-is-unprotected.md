# The picker served anybody in clear

**How it showed.** It answered another machine that had no credentials. It also took two tenants' sessions of one name for one conversation.

**Found by.** An independent tester (a model).

**Cause.** It had no TLS, and knew a conversation by its name alone.

**Fix.** Beyond loopback it needs `--certs` or `--insecure`. The chart gives it certificates of an authority of its own. Conversations are known by tenant and name.

**Test.** `only_a_caller_with_a_certificate_that_counts_is_admitted`, `another_tenants_session_of_the_same_name_is_another_conversation`.

**Cost.** One more secret, and a certificate for the gateway.

**Limits.** A revocation ends no open connection: `picker-serves-a-revoked-caller` shows that. Early fetches are still told apart by name alone, so one of two tenants' may be left to its turn.
