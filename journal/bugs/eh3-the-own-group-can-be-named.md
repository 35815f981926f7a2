# The hidden group of a person's own devices can be named

Bug: EH3

Found by: [trying to break earlier history](../runs/trying-to-break-earlier-history.md).

**How it shows.** A device of an earlier release that is linked from this one lists "Your devices", and can write there. After its upgrade that group is no longer listed. `admin person` shows its id among the person's groups.
Given that whole id, `send` and `add` wait until their time is up, and exit with 4.

**Cause.** To relays and earlier releases it is a group like any other. The command line looks a whole id up with `Device::group`, which hides nothing, and then waits for an entry that is never written.

**Fix.** Its id names no group for a command, or for an app's action. A device of 0.1.0 or `414cbc76` still lists it, which only its upgrade can change.

**Test.** `audit/bugs/device/eh3_eh4_the_own_group_and_earlier_reactions.py`.
