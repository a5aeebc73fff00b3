# A crash just after a publish frees its name

**How it showed.** All hosts crashed within 0.3 s of a publish, and etcd was restored with the publisher's host away. The name took other contents.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it.

**Fix.** None yet.

**Test.** `known_issues/crash-after-a-publish-frees-its-name.py` is expected to fail.
