# No succession is deferred any more

## The problem

While [a succession was deferred](a-succession-waits-for-every-upgrade.md), members accepted any post and any removal. So anyone posted where only admins could ([K19](../bugs/k19-a-group-that-0-1-0-opened.md)),
and any member could remove the heir ([GE2](../bugs/ge2-a-deferred-succession-passes-over-the-heir.md)). The deferral existed only so that devices of `414cbc76` could read on.

## Options

**Refuse only those devices, and delete the deferral.** That fails while `f1688e7b`'s devices connect. They defer by the leaves in the tree, so they would stall if relays refused that commit, and fork if a successor were named sooner.

**Have the relays be stricter than members.** This was built, in the parent of the commit that adds this entry. The relays' copy of the policy listed the heir at once, and kept the rule on posts. Its tests passed, after two surprises:

- Devices take `Forbidden` to mean that a commit is on its way. They asked again for ever, and held their messages behind the removal.
- A refused message is replaced by a blank, which padding makes look like any short message. That was refused in turn, so a device had to fail its messages on the relay's word alone, and older ones could not.

Apps also showed no admin and open posting, while the relays enforced otherwise.

**Delete the deferral, now that device protocol 6 refuses every earlier device.** This was chosen. Nobody who can connect refuses a successor, so [HC5](../bugs/hc5-k19s-commit-stops-older-devices.md) cannot recur. The leaves' capability, the wait for it and the forced key change are gone.

## The rule

The commit that ends the last admin's place always names her successor, and the relays take no other. Members still accept a deferral in a log, as they did.

A group that `f1688e7b` left deferred gets its admin from the first upgraded member that has read the deferral, which holds its own messages until then. If none is left, any member can ask with `policy --promote`.
Meanwhile the relays refuse every removal of another person, with `Invalid`, on which a device gives up.

## What it gives up

In a group that was deferred before the upgrade, the relays know neither the heir nor the rule on posts. Until the succession, a member that joined after the deferral can post.
One that asks or commits first gets the person of longest standing in place of a named heir, and chooses the rule on posts, as it could before.
