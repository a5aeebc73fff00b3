# Puts fail under overload by keys

**How it showed.** With 96 conversations on slow links and drives, puts and resolves got `Full` from the twelfth second on.

**Found by.** The README already admitted it. The outside check of the promises saw it too, in its profile `overload`.

**Causes.** A search that had waited for half of its time went on without its ticket, and small ones always had to, since the largest go first. Those searches pinned all of memory.
A ticket was also sized by the deepest chain of the first round, which for a short conversation is far from its end.

**Fix, in part.** A search that has waited for half of its time goes before larger ones, and stays in the queue while turns are ending. Its ticket covers the keys up to the first that is known to be absent.
A reservation [waits for turns in flight](bug-put-starves-behind-local-hits.md). In runs of 85 s or 90 s, the first minute then had at most a few failed turns.

**Test.** `a_turn_that_is_overdue_goes_before_larger_ones`. Only the script shows the rest.

**What remains.** After about a minute, half of the resolves miss before their timeout, probably because the drives are full. The puts of what was missed then take seconds, and others wait for their quarter of memory until they get `Full`.
The script now runs for two minutes.
`workday --load 2 --by-keys` keeps its row. At an eighth of its size, unoptimised and at a load average of 260, one pair of runs side by side failed 11,437 turns before and 5,798 after. It was not run on a quiet machine.

**Tried.** Overdue searches kept to the half of memory that fetches share. That refused resolves from the eighteenth second on.

**Traced since.** A throwaway patch timed each step of a put, and logged what was pinned at each refusal. It showed four causes, one behind the other:

| cause | tried |
|---|---|
| A put that stores missed blocks again waits 1 s for the drives after a `Create` that was refused, and so wrote nothing | Wait only if it was applied |
| It waits 1 s more after its append. It holds its share of the quarter all the while, so 15 puts queued behind it | No such wait once a put has queued for 1 s |
| Up to four batches of 4 MiB are pinned while they are written, and admission does not count them. That was 10 to 13 of the 24 MiB, for over 4 s | No new batch while an eighth of memory is being written |
| `is_held_by_views` takes puts and nearly local fetches for views, so a search gets `Full` instead of its prefix | Count only turns whose fetch has ended |

With the first two changes the script failed in 5 of 5 runs, and with three in 3 of 3, though no longer in a put. With all four it passed twice, and failed one put in the last seconds of a third run.
None was kept. Together they do not close the bug, and they change the pace of writes and what is shed, which was not measured.

**Cost.** A search can spend its whole timeout in the queue. A search for a prompt that is mostly new takes a ticket for up to all of it.
