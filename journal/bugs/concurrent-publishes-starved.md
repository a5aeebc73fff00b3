# Concurrent publishes of one model starved

**How it showed.** With 32 versions of one model being published at a time, half failed at once with `keeps changing`.

**Found by.** An independent tester of the operator's tools.

**Cause.** An edit gave up after 16 lost swaps, with no pause between them. It did so even if the last had won.

**Fix.** A loser pauses for a random time, whose bound doubles from one swap's duration up to 2 s. It tries 64 times, and a swap that has won ends the edit.

**Test.** `saves::publishing::many_versions_of_one_model_are_published_at_once`.

**Cost.** A lost race costs a pause and one more read of etcd.
