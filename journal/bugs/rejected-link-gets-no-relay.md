# A link that a firewall rejected got no relay

**How it showed.** With `reject with tcp reset` between two hosts, their opens and reads failed. With `drop` they went through a third.

**Found by.** The independent audit of known defects and the checkers' excuses.

**Cause.** A refused connection was taken for a death, so no helper was sought, for links or for streams.

**Fix.** A link's first refusal waits for the likeliest helper, for 120 ms at most. If that gets through, nobody hears of a death.
Later refusals are reported at once, and all helpers are asked behind them, after 240 ms and then ever less often, down to every 4 s.
A link that had a relay asks all of them first. A refused stream asks the peer's two neighbours, for 480 ms at most.
A helper's failure still proves nothing: it only leaves the caller's own refusal standing.

**Test.** `a_link_that_is_refused_on_the_way_goes_through_a_third`, the same for a stream, and `a_refusal_stands_if_no_third_gets_through`.

**Cost.** A death is known one connection to a helper later, or 120 ms later if that is silent. A stream to a dead peer fails after 40 ms instead of at once.
A node that goes on sending to a dead peer makes up to seven connections every 4 s. If the first helper is slow or cut off too, the peer
seems dead until the search has ended, which can cost a takeover or a miss.

**Still wrong.** `refused-peer-seems-dead` shows that miss. To wait for every helper would delay the news of each real death for as long as the slowest takes.

Its control, which drops packets, also misses: in 7 of 30 reads on a loaded machine. Each time the cluster had taken that host's shards, since it was cut from three of four others.
A reader then waits only [a tenth of a second](../../docs/semantics.md), which ends before a helper is sought. That rule is in f5a7baf too.

**No search closes it.** A helper's refusal proves no more than the caller's own, so only the refusals of all members would show a death. Any bounded search misses a host that only an unasked member reaches.
A refused stream asks two helpers and a dropped one four, which is probably why the script still misses one read in three. To ask four would pass it with five hosts and not with six,
and would add 80 ms to each fetch from a dead host. That was not built.
