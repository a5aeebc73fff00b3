# Holders waited for a maker that never looked

**How it showed.** Two hosts came back with empty drives, 2 s apart. While engines wrote, up to a tenth of the chunks stayed a fragment short, and two later losses cost their sessions.

**Found by.** An independent tester (a model).

**Cause.** The maker is drawn among the nodes that have a fragment. The lot could pass to the first newcomer after its pass had ended, and steady writes put off its next one for ten minutes.

**Fix.** A node that still waits at a retry tells the maker, which then looks at that chunk.

**Test.** `two_hosts_that_return_empty_one_after_the_other_are_filled_while_engines_write`.

**Cost.** One message for each retry that waits. The benchmark `losses` was not run again, so it is not known whether this explains its misses.
