# Erased tenants outgrew etcd

**How it showed.** After about 22,000 tenants had been erased or given a rule, no erasure succeeded again.

**Found by** the outside checker.

**Cause.** All tenants' rules were one value, a count of erasures stays for ever, and etcd takes 1.5 MB in a request.

**Fix.** Once the record has over 1,024 tenants, they move to 256 pages. The record overrides the pages, so each change is still one write, and a move that ends midway changes nothing. A backup joins them, and a restore splits them.

**Test.** `the_rules_of_many_tenants_are_written_watched_and_restored`, against a real etcd.

**Cost.** One change in a thousand first writes up to 256 pages. Each change still reads all rules, and every node keeps them in memory.

**Wrong guesses.** None. A key for each tenant was ruled out, since every node lists them all when it starts.
