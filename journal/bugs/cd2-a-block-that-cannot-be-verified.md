# A block that a device cannot verify is sometimes judged wrongly

Bug: CD2

Found by: the fix of FC3.

**The fault.** After you revoke a device, a contact whom it blocked can send requests, unless you have a device that was enrolled after the block. With one, as after a recovery, even a thief's blocks count, and new groups are left unseen until you lift them.

**Cause.** Since [FC3](fc3-an-old-decline-kept-her-in-a-group-unseen.md), a group is either left or shown. Hiding it kept both D192 and K13's rule, but lost other people's messages in plain use.

**Proof.** Ana blocks Sam on a tablet, and revokes that. Or a thief blocks Sam on it, and she revokes it. Her phone gets the same bytes in both cases, and then Sam adds her.
If it leaves, the thief has cost her a group. If it shows the group, her block has failed. If it stays and shows nothing, she is a member who gets no messages.
An unsigned block, which an earlier release or a captured relay may have made, is the same. So is an adder whom only the relay names.

**Not built.** The proof does not rule out a smaller error. A device could follow a hidden group, and show it once somebody who is not blocked writes there. Or a revocation could ask her which blocks are hers.

Asking would not end it either. An operator's revocation, an expiry and `revoke-this` happen with nobody at a valid device, and scripts run `devices revoke` and `enrol`. Those need a default, and the proof applies to that.
If the revoker signed the blocks again by default, a thief's would count. If it lifted them, every change of phones would unblock her contacts. So asking could only narrow the bug, for those who answer.

**A backdated block,** which is fixed. The signer chooses a block's date, so a thief's could seem older than her other device, and counted as soon as his was revoked. Now only a device that was enrolled after the signer takes a block over,
and no clock dates one before an enrolment that its device knows of. A thief who alters the program on her older device can still do it. The test is `a_lost_phones_block_refuses_a_contact_openly_until_it_is_lifted`.

**Checked independently.** It holds only for a device that is given no help. She is at a valid device when she revokes or enrols, and could be asked. The brief also prefers showing a request to leaving a group, and enrolling is no sign that she approves the list.

**Fix.** The proof assumes that the device must judge. Now [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md), whoever made the block. A thief's causes an open refusal until she lifts it, and costs no seat.

**Test.** `a_lost_phones_block_refuses_a_contact_openly_until_it_is_lifted`.
