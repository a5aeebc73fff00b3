# The last check of 0.2.0

An independent tester (a model) that wrote none of the code listed the promises that have changed since 98f251a8, and checked records of clients' calls under faults.
**It found no wrong answer and no lost data.** It found one hang, and two kinds of miss.

Everything ran once, as separate processes in network namespaces, on a shared machine of eight cores with a load of 11 to 240. A node that stands still excuses a miss, so such a machine hides some.
The build was 7672f9b3, optimised, unless f5b31d1c is named. That one was a debug build.

## What it found

| what happens | trigger | without it | cause |
|---|---|---|---|
| A host stays unready, and 6 of 12 calls fail, for all of the 84 s watched | A proxy acknowledges and drops the bytes of that host's open connections. New ones would work | If the proxy closes them, none fails after 2 s | Only TCP's unacknowledged bytes make a link suspect, so nothing dials again. It is the known issue `proxy-swallows-a-link` |
| 56 of 820 turns by keys miss, with no fault | Twenty conversations wander over four hosts without drives, and fill 75% of the memory | With sessions none misses. By keys 5 miss at 65%, and none at 58% in two runs | By reading, a crowded host moves a chain only to one with a third of its memory available. 98f251a8 had that rule too, and the manual now states it |
| All of 40 sessions are missed by their keys, for up to 0.7 s after every node is ready | The whole cluster has stopped and started. Four of four times on each build | They are found from then on | Probably the index, which needs about a second after a takeover. The manual's section on such a stop does not name this miss |
| `tensorkeel-compiled --publish` fails for good under one name | An engine has published a version under the alias's name first | It succeeds | A version's name is taken for ever. Replicas miss, and never take that engine's code. Use another name |

An earlier tester had seen turns miss at 58%. This load needed more.

## The promises that have changed

The ids are those of the outside checker's list. The last column is the changelog as it was at 7672f9b3.

| id | what has changed | told |
|---|---|---|
| K1, K3 | Two versions of a key may be served under faults | yes |
| | Also if the key's owner takes over 20 ms, or a racing put over 100 ms | **no** |
| K5, K6 | A put that follows a prefix indexes only some keys. Later keys take a second | yes |
| | A takeover delays a put's first key too | **no** |
| K10 | A session's later keys take a second | yes |
| | Each key must stand for its prefix. Among similar sessions, the first blocks may be missed for good | **no** |
| | A search that has four fifths of its keys locally looks less far | **no** |
| K14, K15, T4 | A put for a session stores its own versions, and goes with it in one step | yes |
| | It stays `stale` after its shard was lost | **no** |
| L10 | Keys whose shard is down are missed, and not `shed` | yes |
| S6 | A superseded handle's repeat gives `Moved` after a merge | **no** |
| D15 | A merge ends a state that was put while its shard was silent | **no** |
| E14 | The adapters keep sub-agents as branches | yes |
| | Pins, moves and routers leave branches out | **no** |
| S14, C9 | A slow host gets no detour. A link that was refused for long returns late | as 16 s, where it may be 26 |
| C1, C4 | A stream by progress outlasts its timeout. A fork fails at once in a silent shard | yes |
| M9, M10 | What was just fetched is not hashed again. A truncate strands up to 32 MiB | yes |
| H7 | A stop saves the whole directory | yes |
| | It exits with an error if that does not fit | **no** |
| A2, A4, A8 | Ranks need a drawn name and named requests, and get one version | yes |
| | They are `Unavailable` if rank 0 does not ask | **no** |
| E2, E30, G10 | Engines with code of their own share only under a label | yes |
| | No adapter watches for changes in place | only of vLLM |
| X3 | The node's user is no administrator | yes |
| L8 | Waiting turns are shed too | yes |
| F2, G9, P11, O7, O10 | Stronger: expiry, prunes, drops, three racks, and readiness | yes |

The changelog now tells all of these but two, which cost only a miss and are in [the semantics](../docs/semantics.md): the search that looks less far, and the state that a merge ends.

## The outside checker

[Its patch](outside-checker-since-98f251a8.patch) was read again. Each excuse that it adds is one that the semantics give. One rule is looser than it need be: lone keys are not judged for a put whose search had found nothing.
The checker never merged, since `merge_after` is ten minutes, so it now sets 2 s. It still has no branching turn. Its `doctor.py` notices 142 of 142 spoiled records.

| runs | build | violations |
|---|---|---|
| All profiles but `three`, and `disks --secure`, with seed 7411 (`calm` with 1) | 7672f9b3 | none |
| `three` | 7672f9b3 | S18 and K16, from the known `one-death-beside-a-drained-host` |
| Seven runs with faults that those had not drawn, with seed 7412 | f5b31d1c | P1 once, from the known `quota-stops-a-drain` |

**These runs were short:** 20 or 35 s of faults, where the earlier check had 100. The first two rows have 850,000 calls under 70 faults, of 35 of the 56 kinds, and the last adds 18 kinds. None waited for freed blocks to leave the drives, so D3 was not judged.

## A checker of branches

It keeps up to four conversations under each of 12 or 24 names, on four hosts with TLS and drives, and merges after a second. They rewind, truncate, fork and free, and some turns have a fetch limit of zero.
Its judge follows what each session may list. It demands the right bytes and versions, that nothing removed comes back, and hits away from faults. It notices four kinds of spoiled record.

Four runs made 18,000 calls, of which 3,260 branched, under 11 kills, pauses, cuts and stops. Two ran on f5b31d1c, and so did a fifth. None broke a promise.
The judge was at first stricter than the manual in three ways, and reported eight calls. It now allows these:

- A replaced tail is found on other hosts only after a second.
- After a key that was stored twice, a search may have to enter a branch's chunk in the middle, and misses the rest. That cost 2 of 252 searches.
- Under faults, a turn's `missed` may count only the blocks that its session lists. The outside checker allows that too, but the manual does not say so.

## What no tester had seen

| subject | test | outcome |
|---|---|---|
| The AVX2 hash | The versions of 1,500 blocks of 95 sizes, against Python's `xxhash`: unaligned, packed, fetched and read from the drives. Also with two, four and eight ranks | All equal |
| | One node of three on an emulated processor without AVX2 or vector AES | The same |
| ring | That node seals with aws-lc. In another run OpenSSL opened and sealed every record between nodes | No wrong or missed block |
| | A proxy flipped 103 bits | The same |
| The back-off | Faults of 45 s on five hosts. The last bad turn came so long after the end: two killed, 0.1 s; one cut off that then needs a detour, 2.9 s; two behind a firewall that resets, **11 s** | Within the stated bounds. `/readyz` said 200 during those 11 s |
| Compiled results | Another name, path, package or processor; no etcd; an engine's user who tries to publish, alias, prune or replace them | Always a miss, or the administrator's. The files stood in for vLLM's |
| The hot prompt | Read by one or two other hosts, and then all memory is pressed | Whole in four of four. No build without the fix was at hand to show that this test can fail |
| The fence of a drop | 6,429 puts beside twelve drops, a stop and two kills, on f5b31d1c | None failed without a fault, and none of 720 dropped ones came back |
| A real 98f251a8 | Weights, deltas, sessions, forks, ranks, tenants and puts on the drives of four hosts. Read after the upgrade, after merges and a second stop, and after a host's loss | 108 of 108 answers right each time. 98f251a8 then refuses the files. On f5b31d1c two searches missed just after the second start, as above |

The emulated node ended with a segmentation fault at SIGTERM, also when the emulated processor had AVX2. No other node did, so we take that for the emulator's.

## Not tried

Branches with a hybrid's state or several ranks. The back-off beyond `max_owners` hosts. TLS's change of keys, after 2^24 records. The hash with AVX-512. An upgrade with encrypted or full drives.
