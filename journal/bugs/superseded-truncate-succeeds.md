# A superseded handle's truncate was acknowledged

**How it showed.** With cache disks, two hosts cut one session at the same place inside a chunk. Both calls succeeded, although the earlier handle had been superseded. The list was right.

**Found by.** The outside check of the promises, profile `disks`, seed 15022, and the independent checker who ran it.

**Cause.** Such a truncate is sent as an append of a copy of the blocks that it keeps. Both homes made the same copy, so the directory took the late one for a repeated append.

**Fix.** The request says that it only cuts, and is then refused unless it comes from the home.

**Test.** `a_superseded_truncate_is_refused_although_the_new_home_has_cut_at_the_same_place`.

**Cost.** One more byte in each append.
