# An interrupted roster left invitations that nobody could cancel

Bug: G22

Found by: the independent test of membership at `414cbc76`.

`admin cancel` said "nobody is" of a code in the roster's file, and the code then enrolled.

**Cause.** Codes are saved before they are registered, so that none is lost. Only an account can list a cancellation, and theirs did not exist yet.

**Fix.** `admin cancel` registers such a code and then cancels it. The next run reports that row. No list can have a code that the relays have never seen: `revoke-clerk` ends all of those at once.

**Test.** `the_operator_can_cancel_a_code_that_a_roster_had_yet_to_register`.
