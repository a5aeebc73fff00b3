# An outage during a stop refuses aliases

**How it showed.** One of five hosts began to stop, and etcd failed a few requests later. No alias opened on the other four for the whole outage. None was answered wrongly.

**Found by.** A developer, by reading, after an independent tester (a model) had shown the same for [a takeover](expired-hosts-hold-up-aliases.md).

**Cause.** When the jury changes, all jurors give up their seats at once, before they have the next. A stop is shown. By reading, a join or an expiry among the first seven hosts does the same.

**Fix.** None yet. A juror would have to keep its former seat until it has the next, and etcd would have to list both meanwhile, so that a move waits for either jury.

**Test.** `known_issues/outage-during-a-stop-refuses-aliases.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
