# An admin who was being removed still added a stranger

Bug: A22

Found by: the independent review of `48cb672` (the sequencer).

**How it showed.** In a group in which only admins may add, an admin whose Removal was waiting signed an Add, and an accomplice who
held a turn committed it.

**Cause.** The leader refuses a commit that relies on a member that is going. It counted the authors of cited Removes and policies as
relied on, and not those of cited Adds.

**Fix.** It counts them all. An honest holder whose Turn carried such an Add is told to try again, and loses nothing by it.

**Cost.** One more turn, if the author of a folded addition is asked to be removed during the turn.

**Test.** `an_admin_who_is_being_removed_brings_nobody_in_by_a_proposal`.
