# A running publish is abandoned

**How it showed.** With a short `abandon_after`, a publish that was still sending failed with `Conflict`.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it.

**Fix.** None yet.

**Test.** `known_issues/running-publish-is-abandoned.py` is expected to fail.

**Failed attempt.** The publishing node rewrote the record of the upload as a heartbeat, and holders went by its revision. A holder still gave the upload up. Why is not known.
