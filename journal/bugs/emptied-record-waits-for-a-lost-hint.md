# Emptied records were still listed after a minute

**How it showed.** `the_promises_hold_under_faults_and_a_doctored_record_fails` failed once, at a load of 300 on 32 cores, with 146 tokens issued in 21 s.
At its end no host had a byte or a copy, but each shard's owner still had one or two entries. The record of the run was not kept.

**Reproducing it.** A first story of random faults passed 200 seeds, because nothing was evicted *during* its faults. With a small quota and starved processors, 1 seed of 100 failed.
So did 1 of 40 of the checker itself, simulated with tight memory, no drives, 15 s of faults and stalls of up to 180 ms.

**Cause.** In both, [the collector](../freeing-idle-records.md) had last heard that a holder other than the home kept the chain. Such a holder hints once when it has evicted that, and discards its copy.
In the checker's run the owner was cut off a second later, and kept its shard since etcd was down. A home hints again whenever a link breaks, but here nobody was left who knew of the debt.

| option | verdict |
|---|---|
| Look first after seconds, and not after ten minutes | A record that is emptied at an age of minutes still waits for minutes. Every idle record costs six more looks |
| The owner polls what only spares keep | That is the usual state of a dead host's chains, so idle work would grow with the data |
| Repeat a hint until an owner has taken it | Chosen. It costs nothing without faults, since the answer was sent already |

Reading the code for the same kind of loss found five more. None was seen in a run.

| how the owner came to wait for nothing | now |
|---|---|
| The hint reached a node that had sealed or lost the shard | That node refuses it |
| The shard left and came back between two passes, and kept its old collector | The collector goes with the news of another owner |
| A holder handed its copy over, and discarded it with the debt | It hints |
| A holder restarted and read the chain again between two passes. That replaced its dead life in the record | A holder's new life counts like a death |
| A dead home's last request landed after the pass that learnt of the death | A dead home's record that is newer than the last pass is looked at |

Afterwards the story passed 300 seeds, and the checker found no leak in 120. Six of those failed otherwise: three on [a shed resolve](resolve-is-shed-after-a-restart.md),
and three on a turn that fell back, probably in a stall of which the simulated judge was not told.

**What stays.** A hint about a record on the drives is lost if the owner fails between taking it and looking. That record goes when its age has doubled.

**Tests.** `stories/emptied.rs`. `protocol::idle::tests` has the last two rows. The first three have no test of their own.
