# Weights that were copied over a download kept its namespace

**How it showed.** `cp` into a snapshot of Hugging Face's cache changed a blob. An engine with the original loaded that engine's blocks, and gave wrong tokens.

**Found by.** An independent tester (a model).

**Cause.** A blob's name was taken for its hash. Likewise a repository's stamp was only its commit, so a copy during the start went unseen.

**Fix.** Blobs are hashed like other files. A repository's stamp covers the files that it has so far.

**Test.** `test_weights_that_are_copied_over_a_download_have_another_identity`.

**Cost.** The first start on each host reads a downloaded model once more.
