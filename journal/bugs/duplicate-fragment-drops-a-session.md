# A fragment that was found on two drives kept only one of its sessions

**How it showed.** One of a single host's two drives failed, or hung during a start. Second sessions stored the same blocks as the first ones, on the other drive.
Once both drives worked and either set was freed, half of the other was gone.

**Found by.** An independent tester of [a related fix](replaced-label-drops-first-session.md).

**Cause.** The second copy was erased with its label unread. Its session had no note, since neither write had seen the other.

**Fix.** The holder is given both labels, and notes all references of such a fragment.

**Test.** `a_fragment_that_is_found_on_two_drives_keeps_the_sessions_of_both_labels`.

**Cost.** Some notes after such a start. Like any reference that needs a note, this one is lost by a crash before that is written.
