# CI in half the time

**The problem.** `.ci/run` took 39 minutes on 32 cores, most of which were idle. It made a release build, and then ran one suite after another.
That build takes about nine minutes however many cores there are: with one codegen unit and LTO, `node` and then the binary are each optimised on one core, and then the extension.

## What was done

| change | gain by itself |
|---|---|
| Python and the engines are tested on the profile `ci`: `opt-level = 2`, 16 units, no LTO | The binary and the extension took 146 and 46 s beside three other builds, against 401 and 119 s on a busy machine |
| `make --jobs` runs the suites, and installs the engines during the builds | Four suites took 1,660 s in sum, and 550 s together |
| The known issues leave the gate, since they cannot fail it | Up to four minutes |
| The rehearsal of an upgrade builds with the features of the whole workspace | It reuses the tests' build. Before, it compiled every crate again, and replaced the binary that other suites now run at the same time |

From a fresh clone with empty caches, on a quiet machine of 32 cores, that first took 735 s. The builds ended at 208 s, the upgrade at 490, Rust's tests at 544, the guests at 660 and the engines at 734.
Python's tests did not run in that trial, because the linter failed first: without `.git` it had searched `.tools`.

| option | why not |
|---|---|
| Keep the release build, beside the suites | Python's and the engines' tests would begin after nine minutes, and the engines need nine more |
| Test Python on the tests' own build | With the whole workspace's features, a forked child that closes its descriptors could not connect. The extension is built without Tokio's signals for that reason |
| Run the engines or the guests only when their files change | Both depend on the node. Two engine tests broke by a change that seemed to be far from them |
| `cargo nextest` | One more thing to install, and Rust's tests are not the longest suite |

The price is that CI no longer runs the very build that ships. The two differ in LTO and in the level of optimisation.

## What load does

In that first trial one test of RDMA failed: a guest had received 15.6 MB by its cards where 16.8 were due. A message that takes over a second ends over TCP by design, and an emulated guest beside 60 runnable threads can stand still for that long.
The test is right to demand the bytes, so the suites now have priorities: guests, then nodes, then engines, then compilers.

A run beside other work, at a load of 200 to 270, showed the limit of that. All of Rust's and Python's tests passed, and 16 of the guests' 19 failed: three by such fallbacks, one because `check` did not end within 300 s, and the rest after it, on a guest that was still busy.
A second run, at a load of about 100, lost 14 in the same way, while the guests by themselves passed at 60 to 130. Priorities were not enough, perhaps because emulation also suffers from shared caches and hyperthreads.
So the guests now run before the other suites, beside the builds alone. That costs about five minutes. They still fail on a machine that is starved by something else.

Two more failures were seen under load:

- A test of packing read the source's counter of bytes before the writing thread had run again. It now waits for the count, and has the same bounds.
- `check` once found a few empty records still listed after a minute. That was [a lost hint](bugs/emptied-record-waits-for-a-lost-hint.md).

One green run was then taken for enough, and the next failed twice: on [a wrong assumption in a test of RDMA](bugs/rollout-test-assumes-one-plan.md), and on `check`.
Looping that check showed what one run had not. It failed 6 times of 44, also at a load of 18: three times on the lost hint, and three on [its judge](bugs/resolve-is-shed-after-a-restart.md).
With both mended, neither came back in 48 runs at a load of 80 to 140. Two of those failed on [a slow handover](bugs/slow-handover-makes-turns-fall-back.md), so the engines, which make such a load, now run last.

## A machine of half the speed

The next run took 2,384 s on another machine, where ours takes about 1,400, and failed twice more.

**The guests' check** did not end in 300 s. It runs five nodes, three members of etcd and the checker in one guest, which had two emulated processors.

| the guest's processors | on so many cores, shared with other work | the check |
|---|---|---|
| 2 | 32 | 112 s |
| 2 | 1 | over 300 s, as on the slow machine |
| 8 | 32 | 84 s |
| 8 | 4 | 90 s |

So a guest now gets a quarter of the cores, up to eight, and the builds end before it boots. The check's load and limits are as they were.
The last of those runs showed another test that needed a fast processor: a chain of fetches lasts only as long as its bytes take on the wire, 0.44 s, and a slow guest joined too late. Its links are now slower.

**A count of copies** in transformers seemed to be a matter of load too, but passed 40 times of 40 under load in one process. In eight new processes it failed five times.
A copy is cut at each multiple of 256 MiB, where a registered part may end, and the arena is mapped 2 MiB below one of glibc's heaps, which are aligned to 64 MiB.
So the chance was one in four for each process, where the size of the blocks had suggested one in a hundred. Repeat a flaky test in new processes.

The three short checks are now a test program of their own, so that no other cluster runs beside them.
