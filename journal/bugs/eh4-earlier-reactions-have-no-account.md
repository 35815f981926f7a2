# Earlier reactions have no account

Bug: EH4

Found by: [trying to break earlier history](../runs/trying-to-break-earlier-history.md).

Open: In `read --json`, earlier reactions that came from a browser or from 0.2.0 have null for account and device, and their message's time.

**How it shows.** On a device that was given its history, such a reaction has the right `person`, but its `account` and `device` are all zeros. It has the `time_ms` and `epoch` of its message, and so does an edit.

**Cause.** A conversation keeps only the handle and the record of each reaction, and parcels are made from conversations.

**Fix.** A store that keeps entries, as the command line's and the bindings' do, now puts each amendment's account, device and time in its parcels. `read --json` gives null for what is not known, but for the time, as scripts expect a number there.

**What is left.** A parcel of 0.2.0 does not hold them, and a browser has never stored them, so for those nothing can supply them. A browser could begin to, at 40 bytes a reaction in a segment that each reaction rewrites. No attempt was made at that.

**Test.** `audit/bugs/device/eh3_eh4_the_own_group_and_earlier_reactions.py`. Its case `from_the_last_release` is expected to fail.
