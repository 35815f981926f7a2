# Relays and devices disagreed on a blocked admin's groups

Bug: VE5

Found by: the independent test of the clients at `8c198bde`.

**The fault.** If somebody else adds you to a group whose admin you have blocked, its messages can in some cases still wake your phone, though they are never shown.

**How it showed.** Ana had blocked Sam. No push came from his group if her inviter had added her, or if he had become its admin since, although the app showed both.
One came for a group that it left unseen, if the adder shared only a group that she had never accepted.

**Cause.** The relays' rule lacked the inviter, read today's admins, and took every ordinary group for an accepted one.

**An earlier fix.** It now has the inviter, the admins of the seat's first epoch, and the acceptances in her block list. Where a relay cannot tell, it pushes.

**Cost.** Such a push may be needless. That takes an adder who is not blocked, and could wake her with a group of his own. It happens if the admins have changed since she was added,
if the relay has loaded a snapshot with a later commit of that group, or if she has accepted no group at all and shares an ordinary one with the adder.

**Fix.** Now [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md), and every seat is shown. So pushes take no account of blocks, and the second copy of the verdict is gone.

**Test.** `a_group_whose_admins_are_blocked_wakes_a_device_whoever_else_adds_it`.
