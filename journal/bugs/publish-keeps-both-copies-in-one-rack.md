# A publish left both copies in one rack

**How it showed.** The other rack had two running hosts, and four that had left.

**Found by.** An independent tester (a model).

**Cause.** Two failures made a rack count as down, and departed hosts were tried like any others.

**Fix.** Departed hosts come last, and say nothing about their rack. Before a publish settles for one rack, it pings the other racks until a host answers.

**Test.** `hosts_that_have_left_or_died_say_nothing_about_their_rack`.

**Cost.** A publish beside a rack without power takes 3 s more for every 64 of its hosts that are not marked silent.
