# A removed admin can pass off a group as the restarted one

Bug: BR2

Found by: the independent test of backups at `1804ba25`.

**How it shows.** Her app makes a group under a successor's id without the relays' permit. A member whose roster still has her as an admin takes it for the old group's successor, and gives up the old one.

**Cause.** A member checks the id against its own roster, and does not ask the relays whom they permitted.

**Fix.** A new group takes a frozen one's name and consent only once the relays name it as the successor, and its founder has a place in the device's own roster.

**Tests.** `a_removed_admin_cannot_pass_off_her_own_group_to_those_who_missed_her_removal`.
