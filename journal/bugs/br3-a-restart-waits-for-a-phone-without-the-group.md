# A restart goes on waiting for an admin's phone that never fetched the group

Bug: BR3

Found by: the independent test of backups at `1804ba25`.

**How it shows.** Ben was added and promoted while he was offline. After the restore he connects, and the restart still names his phone.

**Cause.** A device reports only the groups that it has. The relays prompt it about another only when the restarter asks, and a prompt is not kept for a device that is offline. Repeating `restart` while it is connected ends the wait.

**Fix.** Each node remembers whom a restart has prompted, and prompts that device again at every Hello until it has answered. That is soft state, which the next `restart` makes anew.

**Tests.** `a_restart_goes_on_once_an_admin_who_never_fetched_the_group_has_connected`.
