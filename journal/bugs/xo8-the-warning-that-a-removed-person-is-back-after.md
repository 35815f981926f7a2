# The warning that a removed person is back after a restart names nobody

Bug: XO8

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

- **Steps.** As in BR1: Ben removes Evelyn after the backup, Cy reads that, Ben's phone is revoked, and Ana restarts. Cy, who is no admin, sends.
- **Got.** "only admins may remove other people", and "this was not sent, as a removal that you had asked for has failed". Cy asked for none. Neither that, `status` nor the timeline's notice says who, or that anybody is back. She sends again, and Evelyn reads it.
- **Promise.** "her device removes that person, or warns her, before it sends". R145.
- **Cause.** crates/device/src/group/dispatch/seats.rs:485 queues an ordinary removal, and relies on the words of its refusal.
- **Rule.** Give it a notice of its own that names the person, and hold messages until `confirm`.

**Fix.** The new group is unconfirmed on her device, with a warning that names who is back. Her messages wait until that person has gone, or she confirms. If she may remove people, her device does that, as before.

**Tests.** `a_member_who_saw_somebody_go_is_told_who_is_back_and_sends_nothing_until_she_has_gone`, and `audit/bugs/restores/xo8_the_warning_of_a_removed_member_names_nobody.py`, whose restart now confirms, as it lacks a witness. The simulator's `a_member_who_knows_better_sends_nothing_to_somebody_whom_a_restart_has_brought_back` expected one refused message, and now that none is ever read.
