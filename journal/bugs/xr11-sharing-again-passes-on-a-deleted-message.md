# Sharing again passed on a deleted message

Bug: XR11

Found by: the independent test of the record at `598afa08`.

**How it showed.** A laptop that had been out of a group got nothing from that time. It kept a message that had been deleted meanwhile, and gave it to the next device.

**Cause.** That of [XD11](xd11-a-restore-skips-messages-in-silence.md). Also, no parcel could change a message that the device had read itself.

**Fix.** A parcel may, if the device has missed part of the log since that message. See [the decision](../decisions/every-deletion-is-kept.md).

**Tests.** `a_sibling_amends_what_was_read_here_only_before_a_hole` on both stores, `sharing_again_fills_the_time_for_which_a_phone_was_out`, and `audit/bugs/run.py BIN XR11`.
