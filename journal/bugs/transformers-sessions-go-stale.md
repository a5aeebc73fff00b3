# A trained model saved under its old weights' namespace

**How it showed.** After one step of an optimizer, an untrained model on another host restored the trained one's blocks and gave other tokens.

**Found by.** An independent tester (a model).

**Cause.** `Sessions` hashed the parameters once.

**Fix.** `fingerprints.Watch` compares addresses, version counters and sums. A write through `.data` moves no counter, so `restore` and `save` read every byte. Calls take a quicker look, at the prompt and every 16 tokens, for weights that are swapped in around `generate`. A model that differs neither restores nor saves, until its digest is the first again.

**Test.** `test_a_model_shares_only_while_it_is_as_its_namespace_says`, and `test_fingerprints.py`.

**Cost.** A turn reads the weights four more times. A change that is made and undone through `.data` between two looks is not seen.
