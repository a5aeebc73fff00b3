# A version whose files survived only in another was neither repaired nor lost

**How it showed.** Its holders came back with empty disks. It was listed as saved, and loads gave `Unavailable` for ever.

**Found by.** An independent tester (a model).

**Cause.** Any file of the right hash kept it from being lost, but nobody acted on that.

**Fix.** Whoever finds such files tells their node to link them and repair the version. The owner of the first shard looks for such versions 5 s after any process has been replaced or forgotten.

**Test.** `a_version_without_holders_is_repaired_unasked_from_another_models_files`.

**Cost.** One read of the catalog after such a change, at most every 5 s.
