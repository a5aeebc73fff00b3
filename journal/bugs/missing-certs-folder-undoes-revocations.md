# A missing folder of certificates undid revocations

**How it showed.** While its folder was away, a node answered a revoked node again.

**Found by.** An independent tester (a model).

**Cause.** Since b5e6fcca the list is applied before the other files are read, and a missing list counted as empty.

**Fix.** That early step only adds revocations. Only a complete reload drops any.

**Test.** `a_missing_folder_undoes_no_revocation`.

**Cost.** A revocation that is made and taken back while the other files are refused may last until the files next change.
