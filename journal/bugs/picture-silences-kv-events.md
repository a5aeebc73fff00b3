# One request with a picture kept other conversations out of the KV events

**How it showed.** If the first request with some system prompt had a picture after it, no text conversation with that prompt was announced, on any host.

**Found by.** An independent tester of the clients and connectors, who also wrote the fix.

**Cause.** The blocks before a picture have the keys of plain text. They got empty records, and the first record of a key wins.

**Fix.** Nothing is recorded for them, nor for a resumable request. Another tester showed that their host then gave up looking for their records, so it asks again when it finds the record of a block that follows.

**Test.** `test_a_request_that_is_not_announced_does_not_silence_the_text_that_it_begins_with` and `test_a_key_that_was_given_up_on_is_looked_up_again_once_the_next_is_found`.

**Cost.** None.
