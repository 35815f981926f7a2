# Earlier reactions have no account

Bug: EH4

Found by: [trying to break earlier history](../runs/trying-to-break-earlier-history.md).

Open: In `read --json`, earlier history's reactions have null for account and device, and their message's time.

**How it shows.** On a device that was given its history, such a reaction has the right `person`, but its `account` and `device` are all zeros. It has the `time_ms` and `epoch` of its message, and so does an edit.

**Cause.** A conversation keeps only the handle and the record of each reaction, and parcels are made from conversations.

**Fix.** `read --json` gives null for an account, a device and an epoch that are not known. The time stays its message's, which the guide says, as scripts expect a number there.

**Test.** `audit/bugs/device/eh3_eh4_the_own_group_and_earlier_reactions.py`. It is expected to fail where it asks for the true account and device, which no store or parcel has.
