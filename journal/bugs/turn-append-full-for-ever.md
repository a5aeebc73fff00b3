# A turn that had found much by keys could never append

**How it showed.** A turn found 36 MiB by keys on a host of 64 MiB. Its append of one byte got `Full` each time, with no view held.
By reading, and then by test, a turn's stream also ended in `Full` where its resolve gave the session's blocks.

**Found by.** The independent audit of the client.

**Cause.** The turn pins what it has found, and copied it into its append. Both did not fit.

**Fix.** After `Full`, the turn hashes those blocks where they lie and names them by their views (`Payload::Pinned`). The node lists whole chunks as they are, and copies only those that are cut. It is still one commit.
Appending a chunk at a time would have needed no new message, but a failure would then have left part of it written. A stream that has given its session's blocks now ends in a miss.

**Tests.** In `tight_memory`: `a_turn_that_found_most_of_the_memory_by_keys_can_append`, `a_rotten_block_does_not_join_a_session_in_place` and `a_turns_stream_whose_session_leaves_no_room_for_the_rest_ends_in_a_miss`.

**Cost.** The protocol has a new kind of payload. Such an append first waits for its refusal, which takes 200 ms on a quiet host.

**A bug of the fix.** A forged payload could name one chunk thousands of times, and so have the node copy and pin far more than the engine's quota. Each part of a view can now be named once, in order.
`blocks_in_place_must_be_those_of_the_callers_view_and_named_once` also tries wrong ranges, another engine's view and another namespace.
