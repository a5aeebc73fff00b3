# etcd loses a publish while its witnesses are silent

This is open: `known_issues/etcd-rollback-without-witness.py` shows it and gives its cause.

**Failed attempt.** A publish needed a majority of the witnesses to confirm and note it. That refused publishes with two hosts down, which several stories require. It was not kept.

**Found by.** Not recorded here. It was a known issue with a script before this attempt.
