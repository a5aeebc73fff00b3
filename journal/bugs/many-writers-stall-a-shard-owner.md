# Many writers stalled the node on which they met

**How it showed.** 256 writers of 48 files each froze one shard owner after another, and all failed.

**Found by.** An independent tester (a model).

**Cause.** The owner built and sent the whole manifest for each writer, on its control thread.

**Fix.** It joins the parts once and answers with a digest. Each node fetches the manifest once for all its writers, and the owner sends at most 100 MB of manifests a second.

**Test.** `a_node_is_sent_the_manifest_once_for_all_its_writers`.

**Cost.** One more round trip for each node. Each writer still asks every holder for every file before it succeeds.
