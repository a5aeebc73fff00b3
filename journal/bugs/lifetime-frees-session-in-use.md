# A session with a lifetime is freed while its home, which is cut off, uses it

This is open, apart from the case of a move.

**How it shows.** A session has a lifetime of 8 s. Its home is cut off from all hosts and from etcd, and an engine there goes on reading it. The shard frees it.

**Found by.** An audit of the documents' caveats (a model).

**Cause.** The shard takes a silent home for an idle one.

**Why no fix keeps the other promises.** The others see the same whether the home is dead, or cut off and busy. Three things are asked for, and any two exclude the third.

1. A dead home's session ends with its lifetime. Other hosts are then told that there is no such session.
2. Calls about a session are linearizable. After that answer, only an open or a fork makes it exist again, and an open makes it empty.
3. A session that its home has been using is still there when that home is back.

| considered | why not |
|---|---|
| Wait for the home | It gives up the first, [as was once done](lifetime-outlasts-a-silent-home.md) |
| Hide the record, and let a home that shows a use revive it | It gives up the second: a confirmed `Miss` is followed by the old list. An open meanwhile must still end it |
| Answer `Unavailable` for a hidden record | A dead host's names could not be used for as long as it is a member |
| A home that is cut off stops serving the session once its lifetime has passed | The session is then no longer in use, but its engine loses it all the same, and sooner |
| The home reports its uses through etcd | It helps only a home that still reaches etcd |

**Left to try.** The returning home could offer its bytes as a recovered list, for the next turn to adopt. The session would still be freed, but not computed again.
The shard would have to remember, for as long as that home is silent, whether a free, a drop or an erasure has come since.

## A move from a home that had crashed

**How it showed.** A session with a lifetime of 200 s was used, its home restarted, and it was moved. It was freed 175 s after that use.

**Cause.** The target asks the former home to report its last use, and took silence for none.

**Fix.** If the former home does not answer, the target reports a use of its own.

**Test.** `a_move_from_a_home_that_has_crashed_does_not_forget_its_last_use`.

**Cost.** Such a move begins the lifetime again, or a tenant's retention.
