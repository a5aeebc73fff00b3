# A cast changed a model's keys but not its namespace

**How it showed.** Two processes loaded one folder of bf16 weights, and one also called `model.to(torch.bfloat16)`. The other restored its 4,128 tokens, and gave another text than it did alone.

**Found by.** An independent tester of the clients.

**Cause.** That call rounds the rotary frequencies, which are kept in float32. They are a buffer that `state_dict` leaves out, so the hash of the parameters did too.

**Fix.** The namespace covers the types and values of those buffers, also where `weights` names the parameters. The last eight bits of each value are rounded off, since each process computes its own.

**Test.** `test_a_cast_that_rounds_only_the_rotary_frequencies_changes_the_namespace`. `test_frequencies_that_a_long_sequence_has_changed_do_not_change_the_namespace` guards against needless misses.

**Cost.** Every namespace of transformers changes once. Two kinds of processor that compute a buffer differently enough share nothing. That was not seen, but only one kind was tried.
