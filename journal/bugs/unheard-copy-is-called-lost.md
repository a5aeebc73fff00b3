# A version was called lost although a host that was only silent had it

**How it showed.** Listings said `lost`, and loads gave `Miss` where `Unavailable` is promised. No file is harmed, and the version loads once the host is heard.
But the manual tells an operator to delete a lost version, and that would make the loss real.

| case | seen |
|---|---|
| After a restore, both holders start over `repair_after` later than the node that is asked | 2 of 2 runs |
| Both holders leave by SIGTERM without etcd and return with empty disks. The host that took their copy is paused before it can list it | 2 of 2 |
| The same, but the holders are forgotten and the taker runs. It is called lost for some seconds after etcd is back | 2 of 2, with three loads that missed in one |

**Found by.** An independent test of [the fix that names lost versions](lost-version-raises-no-alert.md).

**Cause.** `saves::losses` asked only the listed holders, and took one that is no member for forgotten. A restore empties the members, and a timer bridged only the first `repair_after` of the asking node. A handover without etcd leaves a copy that no record lists.

**Fix.** A version is lost only if every node that nobody has forgotten denies it.

- Once the listed holders are all forgotten or have denied it, the other members are asked. One that is silent leaves the version out of reach.
- A restore writes a key under `absent/` for each member of the backup, and of the store that it replaces. Joining or `forget` removes it, and backups carry it on. While one is left, nothing is lost. The timer is gone.

| option | why not |
|---|---|
| A holder of an earlier generation is silent until it joins | It is no member, so it cannot be forgotten: a version that is really lost would never be called so |
| A restore keeps them as members that are away | Members count towards `initial_hosts`, are chosen as holders and are dialled. Each of those would need an exception |
| Await only the listed holders | Repair may have moved the copies to any member since the backup |
| Pass over silent members that are not listed | That is the second case. The fear was that one dead host would hide every loss. It only changes which alert fires, and a wrong `Unavailable` costs a retry, where a wrong `lost` invites a deletion |

**Tests.** Two stories in `weights`: a taker that is paused, and two restores in a row without the holders.

**Cost.** Each listing asks every member about each placement group that is really lost, until its version is deleted. Sound versions cost nothing more.
A fleet that never forgets departed hosts sees `WeightsOutOfReach` in place of `WeightsLost`.

**What no record can tell.** If etcd is lost, a host that joined after the last backup is unknown until it starts.
