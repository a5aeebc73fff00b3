# Machines that an autoscaler removed never expired

**How it showed.** They stayed members, `restart` refused to run, and a new machine of the same name served nobody.

**Found by.** An independent tester (a model).

**Cause.** Expiry spares a drained member, and could not tell the controller's drain from an operator's.

**Fix.** It does not spare one that has [the mark of a taint](controller-undoes-an-operators-drain.md).

**Test.** `a_machine_that_only_a_taint_has_drained_expires`.

**Cost.** Machines that were removed before the upgrade must still be forgotten by hand.

**Wrong guesses.** None.
