# A removed admin can pass off a group as the restarted one

Bug: BR2

Found by: the independent test of backups at `1804ba25`.

Open: After a restore, a removed admin's altered app can pass off a group to members who missed that.

**How it shows.** Her app makes a group under a successor's id without the relays' permit. A member whose roster still has her as an admin takes it for the old group's successor, and gives up the old one.

**Cause.** A member checks the id against its own roster, and does not ask the relays whom they permitted.

**Test.** `a_removed_admin_cannot_pass_off_her_own_group_to_those_who_missed_her_removal` is expected to fail.
