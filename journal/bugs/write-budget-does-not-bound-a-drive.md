# Drives took a multiple of their write budget

**How it showed.** Eight transient hosts beside four others tripled the wear, although all had the same `cache_write_budget`.

**Found by.** An independent tester (a model).

**Cause.** Only the node that appended was charged.

**Fix.** A holder also charges its own budget for what writers give it, and reports its debt. A writer goes by the greatest debt among itself and the chunk's holders.

**Test.** `a_budget_bounds_what_a_drive_takes_from_transient_hosts`.

**Cost.** The holder with the tightest budget limits its whole group. Repairs and moves are not charged: a new drive would otherwise stop all writes to its groups for hours.
