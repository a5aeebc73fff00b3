# A proxy that swallows a link's bytes ends it for good (open)

**How it shows.** A TCP proxy between nodes keeps a connection open, acknowledges its bytes and drops them. Calls over that link fail for as long as it lasts, although a new connection would work. No answer is wrong.

**Found by.** An independent tester (a model), on real processes.

**Cause.** A direct link counts as stalled only if TCP has unacknowledged bytes (`links::routes`).

**Fix.** None was tried. Dialling again after an unanswered ping would also reset the links of every paused peer, again and again. The new connection should replace the old one only once the peer has answered on it.

**Test.** `known_issues/proxy-swallows-a-link.py` is expected to fail.
