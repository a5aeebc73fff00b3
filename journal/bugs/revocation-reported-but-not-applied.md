# A revocation was reported and not applied

**How it showed.** With `--http-certs` the same directory as `--certs`, files that the peers' side refused were logged as reloaded and raised the metric. The revoked holder stayed a member.

**Found by.** The independent audit of security.

**Cause.** Each use followed the directory by itself, and all reported into one record.

**Fix.** A directory is followed once, and its uses take new files in order, peers first. The metric counts the peers' list.

**Test.** `files_that_are_refused_for_peers_are_not_reported_as_in_use_because_of_the_http_port`.

**Cost.** The HTTP port keeps its old certificate for as long as the peers' side does.
