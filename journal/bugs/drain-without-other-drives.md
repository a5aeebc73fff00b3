# A drain erased its fragments if no other host had drives

**How it showed.** Only one host could open its cache folder. Its drain succeeded, and its sessions were missed.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** With nobody who could ever take a fragment, the drain counted it as passed on, so that it could end.

**Fix.** The fragment stays, and the drain says that no host that stays has drives. [`drain --evict`](drain-full-drives.md) gives it up.

**Test.** `a_drain_keeps_its_fragments_if_no_other_host_has_drives`.

**Cost.** The last host with drives can be drained only with the switch, even if all of its chunks are in other hosts' memory too.
