# `leave` took an earlier departure for its own

Bug: N165

Found by: an independent tester of the command line.

**How it showed.** On real relays, a person left a group, was added again, and ran `leave` once more. It exited with 0 and said "You have left" before it had connected. He stayed a member, and could read what was sent until his next command. That breaks promise D55.

**Cause.** The command counts a leave as done once the log says that the device is departing. The saved state still said that of the first leave.

**Fix.** A departure counts only once the device has caught up. A device that last knew itself as departing catches up before it queues anything, and exits with 5 if it cannot.

**Cost.** `leave` reads the device's backlog before it reports success.

**Test.** `leave_does_not_take_an_earlier_departure_for_this_one` fails without the fix.

**Attacked independently** on real relays. Nothing was found.
