# The check in an emulated guest failed by chance

**How it showed.** `guests/test_clusters.py::test_a_short_check_finds_nothing` failed in CI with "stream_keys gave only 8 of 102 blocks".
In one of six more runs it failed with "only 3 of 38 calls of home succeeded".

**Found by.** CI.

**Cause.** The judge was wrong. It wants a tenth of each kind of call to succeed, and a tenth of the blocks to be given, so that a system which refuses everything cannot pass.
The guest runs five nodes, three members of etcd and the load on two emulated processors. It records 250 to 600 stalls in a run, and makes only 2 to 90 calls of the rarer kinds. Two things then decided the shares:

- The clients ask for keys that nobody has stored, on purpose, and each counted as a miss. In ten records, those were 61 to 100% of the misses of `stream_keys`.
- A call that timed out while its processes had no processor counted as a failure. In six records, stalls covered at least half of every such call of the rarer kinds.

f5a7baf is starved alike: it made as few calls in the guest, and failed three of four runs there, on another rule.

**Fix.** The test, its guests, its load and its seed are as they were. The rule is replaced:

- A missed key counts only if a write of it had been acknowledged. In return, over a fifth must be found instead of a tenth.
- A call that waited at least 0.2 s and got no answer does not count if recorded stalls of a node or of the caller cover over half of it. A hang, an injected fault and a stall of etcd excuse nothing, and neither is any other refusal or a miss excused.
- After the faults, every host must now also complete a turn, its resolve, a `home`, a truncate and both kinds of stream, without a miss. Nothing demanded that before.
  These calls count towards the shares, as the finale's others always did, so a run of a few seconds no longer fails for a kind that works only at rest.
  Stalls are watched until those turns have ended. Otherwise one that fell back on a starved machine would have had no cause on record.
- The load is also judged without the finale, which it never was: a kind fails if none of 40 or more calls succeeded, or if it gave none of 40 or more stored blocks that 20 or more calls missed.
  Blocks alone would fail by chance: one call can miss 96, and nearly half of all streams of sessions give none. Of samples of five streams from healthy records, up to 1% did.

**Where it is weaker.** Stalls cover 90 to 99% of the guest's run, so there they excuse nearly every timeout, and often only the finale's moves and publish succeed.
So in the guest a kind with fewer than 40 other failures, or misses, need only work at rest.
The runs in `cluster/check.rs` make hundreds of each kind. Of 25 records from guests, the old share of calls fails 8. Under the new rule their least share is 27%.

**Tests.** `only_stored_keys_count_among_those_of_which_a_fifth_must_be_found`, `only_a_starved_process_excuses_a_call_from_the_share_that_must_succeed`, `no_stall_excuses_a_call_that_was_refused_at_once`, `the_finale_makes_up_for_no_kind_of_call_that_always_failed_under_load` and `stalls_must_cover_most_of_a_call_and_count_once_where_they_overlap`.
`the_promises_hold_under_faults_and_a_doctored_record_fails` asserts that no turn outlasts the watchers.

**Cost.** None to the system.

**What remains.** With the new rule, 59 runs in guests that had their two processors gave three failures, which were [another fault of the check](check-makes-its-own-calls-late.md).
Guests that must share their processors can still fail. Of 21 such runs, two could not set the cluster up, since etcd took over 6 s. Two had a fallback without a cause on record, while calls took 10 s.
By reading, the watcher notes no stall for a node whose status times out. Run the guests on a machine that is otherwise idle.
