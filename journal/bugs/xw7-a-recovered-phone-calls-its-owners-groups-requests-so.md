# A recovered phone calls its owner's groups requests, so they cannot be named

Bug: XW7

Found by: the independent trial of a pilot at `598afa08`.

- **Harm:** minor. **Takes:** plain use, and a lost phone.
- **Steps:** a worker from the roster has not yet written in her group. She recovers, or is invited again, and runs `send "Night shift"` in a script.
- **Got:** exit 2, "a group that you have not accepted". `requests` has none, and `groups` says `member`. On her first phone the same works. `accept` mends it, but the error offers only the id. A worker who had written there is not affected.
- **Runs:** 2 of 2, and twice in the season.
- **Promise:** Q126: a roster's groups "need no accepting". The check looks deliberate, but no guide has it.
- **Cause:** `crates/cli/src/member/naming.rs:271`.
- **Rule:** a seat that a clerk gave keeps its standing on a new phone. Or else the guide and the error name `accept`.

**Fix.** The check stays: a new phone inherits every seat of the old one, and cannot tell a roster's group from a stranger's that she never saw. The error and the guide now say that `accept` mends it.

**Test.** `audit/bugs/pilot/xw7_a_new_phone_cannot_send_to_its_groups_by_name.py`.
