# A delta's load kept its idle base at any price

**How it showed.** A second rank got `Full` for a version that fitted. On a full host, sessions were evicted while the unused step before stayed.

**Found by.** An independent tester (a model).

**Cause.** A rebuild held its bases as an engine would, and gave them up only when it was itself refused.

**Fix.** Bases are only lent. A load that lacks room waits for rebuilds that are at work, and then leaves the lent shards to the store. Shards whose bases have gone are loaded whole.

**Test.** `ranks_load_their_halves_of_a_step_in_the_place_of_its_base` and `an_idle_base_goes_before_any_session`.

**Cost.** A full host fetches more shards whole, and may wait up to half of its timeout for another load's rebuild.
