# A member who is away through two restarts, or is added again after one, loses his `disappear` and `mute` there, and `--once` sends again

Bug: ZC6

Found by: the independent test of the fixes that followed `598afa08`.

- **Harm:** words meant to disappear stay, with no warning. A keyed message is doubled, and a mute is lost.
- **Takes:** a member who is offline through two restores and restarts, or who had left before a restart and is added again.
- **Steps:** Ben runs `send --once k`, `disappear 1h` and `mute`. After either story he sends to the new group's id, and repeats the key.
- **Expected:** a lifetime of 3600, one copy, muted. **Got:** no lifetime, two copies, not muted. The name now "fits several groups".
- **Promise:** docs/cli.md, "`mute`, `disappear` and `--once` keys hold ... across the restarts of a frozen group"; D59.
- **Cause:** `Predecessors::link` is made only when the device takes up the direct successor. Here its old group stays `without_seat`.
- **Rule:** link for the user's own settings whenever a group claims to continue one, or warn at the first send.
- **Runs:** 3 of 3 for each story. Holds for one restart, and for a member left out and added later.

**Fix.** As for [XO7](xo7-a-member-who-missed-a-promotion-never-takes-up.md). A device that had left asks the relays too, when it enters a group whose id binds the old one.

One who is added again only after two restarts is linked by the Entry, as in [ZH3](zh3-settings-are-lost-once-the-restarter-has-gone.md).

**Tests.** `a_members_settings_go_on_whatever_he_has_missed`, and `audit/bugs/device/zc6_a_missed_restart_turns_off_disappearing.py`.
