# Somebody who was removed and added again between two commands is told that they are out

Bug: JB2

Found by: the independent test of the record against every promise at `9c3e7339`.

Open: Somebody who was removed and added again between two commands is told that they are out, and their message is never sent.

**How it showed.** A device that was removed and added again between two commands is refused as a non-member.

**Not reached.** No fix has been tried.

**Test.** [`jb2_a_member_is_told_that_it_is_out.py`](../../audit/bugs/seats/jb2_a_member_is_told_that_it_is_out.py), expected to fail.
