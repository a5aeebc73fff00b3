# A node that could not start a thread aborted

**How it showed.** Under a limit on tasks, an idle node ended at its next piece of blocking work.

**Found by.** The independent audit of security.

**Cause.** Tokio panics if it has no blocking thread and can start none, and its threads end after ten idle seconds. Three scopes of threads at a node's start panicked likewise.

**Fix.** A job that sleeps and then queues itself again keeps a thread alive, so work waits instead. Keeping all threads for ever would keep those of the largest burst. The scopes do their work on the threads that they have.

**Test.** `work_is_done_although_no_thread_can_be_started_for_it`. The scopes have no test.

**Cost.** Two more threads, and a wake-up every 6 s.
