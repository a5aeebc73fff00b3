# etcd loses a publish while its witnesses are silent

This is open: `known_issues/etcd-rollback-without-witness.py` shows it and gives its cause.

**Failed attempt.** A publish needed a majority of the witnesses to confirm and note it. That refused publishes with two hosts down, which several stories require. It was not kept.

**Found by.** Not recorded here. It was a known issue with a script before this attempt.

**Why no other rule was tried.** Two halves of four hosts take turns, and etcd goes back in between. The second half sees exactly what it would see if the first had died without publishing. So any rule that refuses its publish also refuses one after two deaths and a restart of etcd.
Asking for a majority only after etcd's term has changed would narrow that. It would not be sure, since a snapshot can bring a term back, and two disks that note a name need not be among a later majority.
