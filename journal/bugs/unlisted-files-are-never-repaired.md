# Files that a restored catalog did not list were never repaired

**How it showed.** Two disks were replaced a minute apart while an older backup was in force. The newer backup then listed a lost version.

**Found by.** An independent tester (a model).

**Cause.** Repair went by etcd's records.

**Fix.** `saves::unrecorded` finds the other holders by asking, watches them, and replaces a copy that has been missing for `repair_after`.

**Test.** `files_without_a_record_are_repaired`.

**Cost.** To remove such files, an operator must do so on all hosts within `repair_after`.
