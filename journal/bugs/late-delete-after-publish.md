# An unconfirmed delete landed after a later publish

**How it showed.** A delete's transaction was held on the wire. The version was published again, which was acknowledged. Then the transaction arrived, and the version and its files were gone.

**Found by.** The independent audit of saved weights.

**Cause.** A publish of what is saved already wrote nothing to the model's record, so the delete's comparison still held. Aliases, quotas and switches had the same gap.

**Fix.** A commit, an alias call or a change of the rules that is in effect already rewrites its record once. A delete or an alias call also writes only on a reading from before its deadline.

**Test.** `an_unconfirmed_delete_cannot_land_after_the_version_was_published_again`, `an_unconfirmed_move_of_an_alias_cannot_land_after_the_alias_was_set_back`
and `a_change_of_the_rules_that_is_in_effect_already_voids_those_that_are_still_on_their_way`.

**Cost.** One write to etcd for each such repeated call.
