# A clean stop lost recent forks while the drives were busy

**How it showed.** Two of four hosts appended bursts. A third forked ten old sessions and freed their parents. After a stop and a start of the whole cluster, all ten forks were missed.

**Found by.** An independent tester of the core.

**Cause.** A holder writes a fork's references down in a note. With nothing of its own to flush, it gave that 2 s at a stop, while the note waited for the drive behind other hosts' flushes.
It did not wait for notes that were already being written. A note that failed, or was refused because 64 writes waited, was dropped for good.

**Fix.** A stop waits for all notes until its 20 s are up. Notes go before the writes that wait for a drive, are never refused for those, and are tried again each second if they fail.
A holder that is closing refuses fragments at once, and no longer writes them first.

**Test.** `a_fork_is_noted_however_many_writes_wait`, `a_note_that_has_failed_is_written_at_the_stop` and `a_stop_waits_for_the_notes_that_are_being_written`.
No test shows that notes go first, or the longer wait itself. The tester's script does that.

**Cost.** A node whose drive hangs under a note takes 20 s to stop, and not 2. A drive that refuses writes is tried, and logged, up to once a second while a note waits.
