# Puts fail under overload by keys

**How it showed.** With 96 conversations on slow links and drives, puts and resolves got `Full` from the twelfth second on.

**Found by.** The README already admitted it. The outside check of the promises saw it too, in its profile `overload`.

**Causes.** A search that had waited for half of its time went on without its ticket, and small ones always had to, since the largest go first. Those searches pinned all of memory.
A ticket was also sized by the deepest chain of the first round, which for a short conversation is far from its end.

**Fix, in part.** A search that has waited for half of its time goes before larger ones, and stays in the queue while turns are ending. Its ticket covers the keys up to the first that is known to be absent.
A reservation [waits for turns in flight](bug-put-starves-behind-local-hits.md). In runs of 85 s or 90 s, the first minute then had at most a few failed turns.

**Test.** `a_turn_that_is_overdue_goes_before_larger_ones`. Only the script shows the rest.

**What remains.** After about a minute, half of the resolves miss before their timeout, probably because the drives are full. The puts of what was missed then take seconds, and others wait for their quarter of memory until they get `Full`.
By reading, those puts are recovering their chains, which is a fetch. The script now runs for two minutes.
`workday --load 2 --by-keys` keeps its row. At an eighth of its size, unoptimised and at a load average of 260, one pair of runs side by side failed 11,437 turns before and 5,798 after. It was not run on a quiet machine.

**Tried.** Overdue searches kept to the half of memory that fetches share. That refused resolves from the eighteenth second on.

**Cost.** A search can spend its whole timeout in the queue. A search for a prompt that is mostly new takes a ticket for up to all of it.
