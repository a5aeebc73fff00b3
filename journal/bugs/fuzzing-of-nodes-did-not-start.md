# Five fuzz targets did not start

**How it showed.** `make fuzz` ended at once for every target that talks to a node, with "the node does not fetch from the stranger".

**Found by.** Its author, by running it.

**Cause.** The targets' own check had found that a hand-written description lacked the field `referral`, which 702f4e54 added. CI does not run the fuzzer.

**Fix.** The description has the field.

**Test.** That check. All eleven targets then ran for three minutes each, without a failure.

**Cost.** None.

**Wrong guesses.** That the machine was too busy, and that shards now refuse strangers.
