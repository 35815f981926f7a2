# Commands refused a member by what its device last knew

Bug: N163

Found by: an independent tester of the command line.

**How it showed.** On real relays, a person who had been removed and added again ran `send`, `leave` and `rotate`. Each exited with 3 and said that the device was no longer in the group, and usually did so again when repeated.
`rename` likewise refused somebody who had been made an admin.

**Cause.** The device judges a command by its saved state, and these commands ended before they had connected.

**Fix.** `send`, `attach`, `add`, `remove`, `leave`, `rotate`, `rename` and `topic` catch up first if the device last knew itself as removed or departing. `rename` always does, as `topic` did already.

**Cost.** With no relay in reach, those commands look for one for 5 s first.

**Test.** `a_member_is_not_refused_for_what_its_device_last_knew` fails without the fix.

**Attacked independently** on real relays. That found [N188](n188-a-moot-leave-refused-commands.md).
