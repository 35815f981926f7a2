# An `enrol` that exits with 5 is carried out by the next command

Bug: XR14

Found by: the independent check of a record of requests at `598afa08`.

- **Harm:** wrong answer, which can revoke all her devices. **Takes:** an ordinary fault: no signal.
- **Steps:** offline, `enrol` with a recovery code exits with 5, "not enrolled yet". She finds her phone. Later she runs `groups` in that home.
- **Expected:** nothing was done. **Got:** `groups` exits with 0 and uses the code. Her own phone is revoked.
- **Runs:** 3 of 3. **Promise:** D57. docs/cli.md: "`enrol` and a clerk's commands queue nothing".
- **Cause:** the device is saved before it connects (crates/client/src/native/enrolment.rs:104), and any command opens and greets with it.
- **Rule:** only `enrol` may connect a device that no relay has heard. Others exit with 6.

**Fix.** On the command line, only `enrol` connects a device that no relay has confirmed. Any other command exits with 6, and says to repeat it. A program that opens the device itself still finishes the enrolment, as the library documents.

**Test.** `audit/bugs/record/xr14_a_failed_enrol_is_carried_out_later.py`.
