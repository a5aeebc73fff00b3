# Puts fail under overload by keys

**How it showed.** With 96 conversations on slow links and drives, puts and resolves got `Full` from the twelfth second on.

**Found by.** The README already admitted it. The outside check of the promises saw it too, in its profile `overload`.

**Causes.** A search that had waited for half of its time went on without its ticket, and small ones always had to, since the largest go first. Those searches pinned all of memory.
A ticket was also sized by the deepest chain of the first round, which for a short conversation is far from its end.

**Fix, in part.** A search that has waited for half of its time goes before larger ones, and stays in the queue while turns are ending. Its ticket covers the keys up to the first that is known to be absent.
A reservation [waits for turns in flight](put-starves-behind-local-hits.md). In runs of 85 s or 90 s, the first minute then had at most a few failed turns.

**Test.** `a_turn_that_is_overdue_goes_before_larger_ones`. Only the script shows the rest.

**Tried.** Overdue searches kept to the half of memory that fetches share. That refused resolves from the eighteenth second on.

**Cost.** A search can spend its whole timeout in the queue. A search for a prompt that is mostly new takes a ticket for up to all of it.

## After the first minute

Many resolves then missed, and the puts of what they had missed queued for their quarter of memory until they got `Full`. A throwaway patch timed each step of a put, and logged what was pinned at each refusal.

| cause | fix |
|---|---|
| A put that stored missed blocks again waited 1 s for the drives after a `Create` that was refused, and so had written nothing | It waits only if that was applied |
| It waited 1 s more after its append, and held its share all the while. Those waits were four fifths of the time of slow puts | No such wait once a put has queued for 1 s |
| Batches are pinned while they are written. That was up to 17 of the 24 MiB, and one took 35 s | While turns wait, no further chunk is begun once an eighth of memory is being written |
| Admission did not count those pins, so the turns that it let in waited for each other's memory | It counts them against turns that fetch |
| Puts and nearly local fetches were taken for views, so a search got `Full` instead of its prefix | Only what engines have in their hands counts |
| A search that used all of its time left 50 ms for its answer. An overloaded node took longer, and the caller got `Unavailable` | While turns wait, it ends a sixteenth early |

**Tests.** `puts_count_as_kept_waiting_only_while_the_first_has_waited_for_long`, `batches_pin_only_an_eighth_of_a_memory_that_is_short`, `writes_keep_out_a_turn_that_fetches_unless_it_is_alone`,
`engines_do_not_hold_the_memory_of_puts_and_small_fetches_that_are_under_way` and `only_an_overloaded_node_leaves_time_for_its_answer`. Only the script shows the first cause, and that the node uses these rules.

With 96 conversations the script, or a copy that counts failures, failed in 3 of 3 runs before, and in none of 5 after.

**Cost.** Queued puts are slowed less by drives that are behind. On a node of under about 256 MiB whose turns are waiting, fewer chunks are written at once, and those that stay in the queue can be evicted as any there can.
A search on a node whose turns are waiting misses what would have come in the last sixteenth of its timeout.

## What remained then

A put holds its share through several round trips to the directory. On starved processors each takes up to seconds, and puts then come faster than a quarter of memory sees them through.
At load averages of up to 536 on 32 cores, the outside check's profile `overload` still had 34 failed calls in 5,361. At about 140 it had none in 7,929. The script now has 240 conversations, and still fails. A draft of this fix failed 4 of 3,855 such turns.

**Tried.** Half of memory for puts once one has queued for 1 s. With 240 conversations no put failed then, but 4 resolves did, and `workday` missed more and failed as many turns.

These runs of `workday --load 2 --by-keys` shared 32 cores with other work, each to a different degree. So they show neither a gain nor a loss.

| size | build | highest load average | failed turns of 29,629 | missed |
|---|---|---|---|---|
| full, but with drives of 768 MiB | before | 488 | 11,869 | 51% |
| `--shrink 4` | before | 194 | 0 | 3.2% |
| | after | 202 | 0 | 2.8% |
| `--shrink 8` | before, two runs | 378, 366 | 9,271, 269 | 21%, 12% |
| | after | 249 | 410 | 13% |

**Another way, seen once** in seven runs of an independent check, at a load of 178. A put that had been admitted got `Full` after 1.8 s. By reading, its reservation was refused because other puts and writes to disk do not count as pins that will soon end.

## The rest: shed, and not full

No order of admission makes room for more turns than the links can carry, so some calls must go without. The fault was what they were told. A search that ran out of time gave its prefix as a plain miss, so its caller put the whole context again.
One that found no room, and a put that found none, got `Full`, whose answer is to try again. The replayer did so until the turn's 30 s were up.

**Fix.** A search that runs out of time is [marked `shed`](../unknown-is-not-absent.md), and nothing is put after it. For 5 s after a turn has ended while another waited, memory counts as overloaded.
A search without room then gives its prefix, marked `shed`, and a put raises `Shed`. Memory that only views hold is still `Full`, since releasing them helps.

This stores no more than before. It ends the repeats, and the turn goes on. At first only a queue at that very moment counted, but admitted puts were also refused between two queues.

**Test.** `conversations_that_far_outrun_the_links_are_shed_and_never_refused_as_full` replaces the script, which took every error for a failure. It failed with `Full` before the fix.

**At full size.** One whole `workday --load 2 --by-keys`, with seed 6103 on a quiet machine of 32 cores, failed none of its 28,545 turns and shed none. Its tail was 15 s, and it missed 18% of its blocks. Why it missed so many was not traced.
