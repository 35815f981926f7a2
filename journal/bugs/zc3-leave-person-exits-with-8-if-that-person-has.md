# `leave @PERSON` exits with 8 if that person has left already

Bug: ZC3

Found by: the independent test of the fixes that followed `598afa08`.

- **Takes:** plain use: Ben leaves, and Ana, who has not connected since, runs `leave @ben`. It came up unprompted in 6 of the first 12 random runs.
- **Got:** "may or may not have been done: this device cannot read the records that would tell", though it has read them all.
  New in this commit: `block` there exits with 0, but warns that "a change ... may have failed".
- **Promise:** the meaning of exit code 8. **Cause:** a deserted conversation gives up its seat through `give_up_leave`, which is `Outcome::Unknown`. **Runs:** 3 of 3.

**Fix.** A leave that finds the conversation deserted ends as having had nothing to do.

**Test.** `audit/bugs/device/zc3_leaving_after_the_other_person_is_unknown.py`.
