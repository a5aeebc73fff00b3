# The shipped files undid the documents' advice

**How it showed.** By reading: `engine.yaml` ran engines as root, which made them administrators. The systemd unit forbade writing to the suggested `cache_dirs`.

**Found by.** The independent audit of security.

**Cause.** Neither file has been run.

**Fix.** The pod has another user, and mounts the sockets read-only. The unit names those folders in `ReadWritePaths`.

**Test.** `deploy/check`, which only reads the files.

**Cost.** An engine's image must work without root. A node that can open none of its drives still starts, with an error in its log.
