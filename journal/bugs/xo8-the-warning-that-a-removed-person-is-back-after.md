# The warning that a removed person is back after a restart names nobody

Bug: XO8

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

Open: The warning that a removed person is back after a restart names nobody.

- **Steps.** As in BR1: Ben removes Evelyn after the backup, Cy reads that, Ben's phone is revoked, and Ana restarts. Cy, who is no admin, sends.
- **Got.** "only admins may remove other people", and "this was not sent, as a removal that you had asked for has failed". Cy asked for none. Neither that, `status` nor the timeline's notice says who, or that anybody is back. She sends again, and Evelyn reads it.
- **Promise.** "her device removes that person, or warns her, before it sends". R145.
- **Cause.** crates/device/src/group/dispatch/seats.rs:485 queues an ordinary removal, and relies on the words of its refusal.
- **Rule.** Give it a notice of its own that names the person, and hold messages until `confirm`.

**Fix.** None has been tried.

**Test.** `audit/bugs/restores/xo8_the_warning_of_a_removed_member_names_nobody.py`, expected to fail.
