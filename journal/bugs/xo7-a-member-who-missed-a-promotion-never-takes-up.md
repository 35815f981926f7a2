# A member who missed a promotion never takes up the restart, and his `disappear` setting is off there

Bug: XO7

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

- **Steps.** Cy has set `disappear 1h`, and is offline while Ana promotes Ben, before the backup. Ben restarts. The same happens if Cy is offline through two restarts.
- **Got.** Cy is in the new group and keeps the frozen one for good. `send quay` exits with 2, as the name "fits several groups". The old one says "restarted, so far without this device". His messages in the new group have no lifetime, and nothing tells him.
- It showed in 3 of the 23 random histories that were restarted.
- **Promise.** R147. journal/runs/trying-to-break-backups.md says that lifetimes are carried over.
- **Cause.** legacy.rs:105 wants the founder to be an admin in the member's own old roster, and the id to continue that very group.
- **Rule.** Take the successor that the relays name, and follow a chain of them. That is BR2's remedy too.

**Fix.** A member goes by the relays' word on which group continues hers, if its founder has a place in her own roster. The relays also name the groups that have continued that one.

**Tests.** `a_members_settings_go_on_whatever_he_has_missed`, and `audit/bugs/restores/xo7_a_member_who_missed_a_promotion_never_takes_up_the_restart.py`.
