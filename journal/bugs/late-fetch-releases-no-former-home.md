# A late fetch did not release the former home

**How it showed.** `what_a_silent_home_has_yet_to_fetch_outlasts_two_drains_and_is_released_once_it_has` waited a minute in vain for the release. That took random pauses of its processes: 2 of 34 runs with them, and none of 102 on busy cores.

**Found by.** CI.

**Cause.** A home settled when its open's fetch ended, at an append, or when a resolve tried other sources. If that fetch had given up and a later resolve succeeded at once, only the sweep was left, a minute or more later.
Meanwhile the former home treated its copy as the only one.

**Fix.** The review of copies, which runs every second, settles each session that is whole at home.

**Test.** The story `moving::a_former_home_is_released_soon_after_a_late_resolve_has_fetched_everything`.

**Cost.** That review looks at the chunks of sessions that have yet to settle.
