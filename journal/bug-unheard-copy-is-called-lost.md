# A version is called lost although a host that is only silent has it

This is open. `known_issues/unheard-copy-is-called-lost.py` shows it.

**How it shows.** Listings say `lost`, and loads give `Miss` where `Unavailable` is promised. No file is harmed, and the version loads once the host is heard.
But the manual tells an operator to delete a lost version, and that would make the loss real.

| case | seen |
|---|---|
| After a restore, both holders start over `repair_after` later than the node that is asked | 2 of 2 runs |
| Both holders leave by SIGTERM without etcd and return with empty disks. The host that took their copy is paused before it can list it | 2 of 2 |
| The same, but the holders are forgotten and the taker runs. It is called lost for some seconds after etcd is back | 2 of 2, with three loads that missed in one |

**Found by.** An independent test of [the fix that names lost versions](bug-lost-version-raises-no-alert.md).

**Cause.** `saves::losses` asks only the listed holders, and takes one that is no member for forgotten. A restore empties the members, and a timer bridges only the first `repair_after` of the asking node. A handover without etcd leaves a copy that no record lists.

| option | trouble |
|---|---|
| A holder of an earlier generation is silent until it joins | It is no member, so it cannot be forgotten: a version that is really lost would never be called so |
| A restore keeps the holders' names as members that are away, until they join or are forgotten | This looks right for the first case. It changes what a restore writes, and was not tried |
| Ask every member before a version is called lost, and doubt if one is silent | It covers the other cases, but one dead host that is not forgotten would hide every loss |
