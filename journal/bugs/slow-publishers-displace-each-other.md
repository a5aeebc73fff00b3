# Two slow publishers displaced each other for ever

**How it showed.** Two publishes of one version from an S3 that took 5 s a read never finished.

**Found by.** An independent tester (a model).

**Cause.** Since 0232ef8c a silent supply makes way after 3 s. The loser came straight back, and displaced the winner.

**Fix.** A publish that has made way waits for a lock without making it wanted.

**Test.** `two_slow_publishers_of_one_version_both_finish`.

**Cost.** Such a publish no longer passes a frozen publisher, and may end by its timeout. Its repeat passes.
