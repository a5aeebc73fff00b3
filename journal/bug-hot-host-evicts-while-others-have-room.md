# A hot host evicts whole sessions while the others have room

**Open, and untraced.** No fix has been tried.

**How it showed.** In `check --memory snug`, with all turns on one host and no fault, sessions took at most 101 of 160 MiB. Some 17 appends waited for their limit of 4 s, and 9 of those sessions were then missed whole. One resolve starved for its 6 s. Another such run was clean.

**Found by.** `tensorkeel check`. The outside check of the promises had seen such evictions too, in its profile `snug`.

**Test.** `known_issues` has `hot-host-evicts-while-others-have-room`. It missed in 10 of 10 runs, and in 9 of 10 on an earlier build. One run without a hot host did not. It shows the evictions, but not the standstill: its longest append takes 1.4 s.

**Cause.** Not known, nor whether the standstill has the same one, or came with the recent fixes to admission. Suspects in residency are `is_in_a_turn`, `leaves_moves_until`, and waiters past their limit that evict what has just been unpinned.
