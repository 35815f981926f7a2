# A sound kept segment was called unreadable

Bug: KS1

Found by: [the peak on forty relays](../runs/the-peak-with-collectors-and-edges.md), whose logs said so 19 times.

**How it shows.** A keeper removes a good copy, and fetches the whole segment again from its fragments. No reader gets a wrong byte: each run is checked against the index, and a miss goes to the fragments.

**Cause.** A reader may ask a slow keeper for a segment that it has yet to write. The keeper's history thread finds no file, and tells the node's thread. If the write ends before that report is taken, the report is held against the new file.
In a later run it came while keepers were [refilling](../decisions/backlogs-are-shared-out.md) under thousands of reads a second, which is the same race.
The old warning did not say what was wrong, so it is not shown that all 19 were this.

**Fix.** A copy that is reported missing is read once more, and removed only if that fails too. The warning names the flaw.

**Tests.** `a_copy_that_was_asked_for_before_it_was_written_stays`, and `a_copy_that_has_been_deleted_is_replaced` as the control.
