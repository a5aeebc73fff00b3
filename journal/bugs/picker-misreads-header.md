# The picker did not follow a session whose header is not ASCII

**How it showed.** With `X-Session-ID: josé-3`, none of 12 turns went to the home of a session that had moved.

**Found by.** An independent tester of the clients and connectors.

**Cause.** vLLM reads headers as Latin-1, and the picker read them as UTF-8.

**Fix.** The picker reads that header as vLLM does.

**Test.** `the_header_names_the_session_that_the_engine_takes_it_for`.

**Cost.** None.
