# Healthy hosts puts go with two others

**How it showed.** When two hosts crash, a healthy third loses some of its own puts.

**Found by.** An independent tester (a model).

**Cause.** A lost shard leaves out the chains of its last backup. That came with the fix for `dead-hosts-keys-cannot-be-put-again`.

**Earlier options.** These were weighed by reading, and none was built. The backup sees the same whether its owner has died, or has gone on without it and replaced one of its chains.

| considered | why not |
|---|---|
| Recover those chains | A backup that was cut off would serve a version that a put has replaced |
| Have every put wait for both backups | That takes back [the other fix](dead-hosts-keys-cannot-be-put-again.md) |
| Pass over only a backup whose process is known to have ended | A host that has lost its power or its network gives no such proof, so that bug returns for it |
| Pass over a backup only after some seconds of silence, and recover if both others refused connections sooner | It helps only where processes crash on hosts that live, and makes recovery rest on clocks |
| Have the putter remember whom it passed over | It may be one of the two that died |

**Fixed** by [plain puts](../plain-puts.md): no put replaces anything, so a backup recovers every chain.

**Test.** The story `a_healthy_host_keeps_its_puts_when_the_other_two_of_their_shard_crash`.

**Cost.** None.

**Wrong guesses.** None.
