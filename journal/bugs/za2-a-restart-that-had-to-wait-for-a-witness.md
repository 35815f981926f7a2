# A `restart` that had to wait for a witness does not name whom it could not add

Bug: ZA2

Found by: the independent test of the fixes that followed `598afa08`.

- **Harm.** `restart` exits with 0, and neither it nor the timeline names the person whom it left out. It gives only a device's id, as in XO5.
- **It takes** plain use: a second admin (or device of one) that has not connected yet, which is the guide's usual path.
- **Steps.** Ana and Ben are admins. Back up. Enrol and add Dorota. Restore. Ana's `restart` exits with 4, waiting for Ben. Ben connects. Ana repeats `restart`.
- **Expected** exit 10, naming Dorota. **Got** exit 0. The same if another command finishes it first.
- **Runs.** 4 of 4; control 3 of 3.
- **Promise.** R144; docs/operations.md, "exits with 10 if it could not add somebody".
- **Cause.** cli/src/member/restart.rs: `session.freshen()` finishes the queued restart, so `people_to_carry_on` sees it done and expects nobody.
- **Rule.** The library adds whom it could not add to the restart's saved `left_out`, so every later answer and the web app have them.
- **Script.** za2_a_restart_that_had_to_wait_does_not_name_whom_it_left_out.py

**Fix.** The device saves whom it meant to carry into the new group, and strikes out each who is seated. `restart` names the rest once, whichever command finished it.

**Tests.** `a_restart_that_had_to_wait_names_whom_it_could_not_add_and_blames_no_relay`, and `audit/bugs/restores/za2_a_restart_that_had_to_wait_does_not_name_whom_it_left_out.py`.
