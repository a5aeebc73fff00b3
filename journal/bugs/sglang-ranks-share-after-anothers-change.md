# SGLang's ranks went on sharing after another's weights had changed

**How it showed.** Two ranks kept separate records, as on two hosts. A norm was negated in place on the second, and the cache flushed. That rank withdrew, but the first stored its pages, which depend on both ranks' weights.
With the norm restored, the engine loaded 640 tokens and gave a wrong answer from its second token on. Ranks that share a record were spared, since their puts wait for each other.

**Cause.** A flush is all that is seen of such a change, and each rank judged only its own parameters there.

| option | why not |
|---|---|
| Compare digests in a collective call at each flush | Pipeline stages and data-parallel groups flush at different times, or not at all if they are busy. It would hang, or leave those out |
| Add a flag to the collective calls of each step | It costs every step, and needs hooks in several of SGLang's loops |
| Never share after a flush if there are several ranks | Flushes are routine |
| **Count withdrawals in the process group's store** | Chosen, and the only one built |

A rank raises the count before it computes again, so before any page depends on its new weights. Each load and save reads the count first, which is one round trip to the first rank. That was not timed.
The ranks accept a new count only where they compare their weights anyway. They take the largest that any has read, since each reads after its own withdrawals. They then need a flush too.

**Test.** `test_a_change_of_one_ranks_weights_ends_the_sharing_of_all`. It has two tensor-parallel ranks. Stages and data-parallel attention use the same store, and were not run.
