# A very long turn ended without a miss

**How it showed.** Of 270,000 keys, a stream and a resolve by keys gave 262,144, with none missed.

**Found by.** An independent tester (a model).

**Cause.** The keys were cut to what one call takes, and nothing counted the rest.

**Fix.** A stream takes all of its session's blocks. What a search leaves out is counted as missed.

**Test.** `keys_beyond_what_one_call_takes_are_counted_as_missed` in `crates/client/tests/scripted`.

**Cost.** None.
