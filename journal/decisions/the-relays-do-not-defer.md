# The relays do not defer a succession

## The problem

While [a succession is deferred](a-succession-waits-for-every-upgrade.md), members accept any post and any removal. So anyone posted where only admins could ([K19](../bugs/k19-a-group-that-0-1-0-opened.md)),
and any member could remove the heir ([GE2](../bugs/ge2-a-deferred-succession-passes-over-the-heir.md)). GE2's proof was about what members accept. Relays may be stricter.

## Options

Only the last was built.

**Refuse devices older than `f1688e7b`, and delete the deferral.** It exists only for them, so this was the first choice. It ends neither bug:

- A device of `f1688e7b` defers by the leaves in the tree, and not by who can connect. An absent member's old leaf stays. If relays refused that commit, a group whose members online all run `f1688e7b` would halt for good.
- The same devices accept a late successor only once every leaf has the capability. To name one sooner would fork them.
- Groups that are deferred already need the late succession, and members need both rules to read old commits.

So most of the code would stay, with a refusal added. The deferral can go once `f1688e7b`'s devices are refused.

**Keep the rule on posts, and refuse every removal until there is an admin.** Then nobody at all may post in an announcements group, and one abandoned phone freezes it until the operator acts.

**Let the relays' copy of the policy have the successor at once.** That copy now lists the heir as admin and keeps the rule on posts, so the usual checks do the rest
([`succession.rs`](../../crates/sequencer/src/scheduler/succession.rs)). She posts, nobody removes her, and she can remove a device that holds the group up. If she goes, the copy takes the next.
No commit and no format changes, so [HC5](../bugs/hc5-k19s-commit-stops-older-devices.md) stays fixed.

The late commit must agree with that copy, which also stops a member from leaving out the closure or choosing the rule on posts. That makes it safe for any member to ask, so `policy --promote` does where no member remembers the deferral.
Members can name only the person of longest standing without the closure. So the heir herself may commit another's succession, and be promoted in turn.

## What went wrong

The first version refused with `Forbidden`. Devices take that to mean that a commit is on its way, so they asked again for ever, and held their messages behind the removal.
Released devices cannot be taught otherwise, so under 0.1.0's rule the relays answer `Invalid`, on which every release gives up a removal.
A refused message is replaced by a blank, which padding makes look like any short message, and which was refused in turn. So in such a group a device now fails its messages on the relay's word.

## What it gives up

- Meanwhile apps show no admin and that anyone may post. A message from anybody else is refused, with the reason.
- On an earlier release such a message stays queued, with what waits behind it there, until the device is upgraded or the successor is named. The device reads on.
- A deferral that `f1688e7b`'s relays logged has lost its heir and its rule on posts. There nobody removes anybody else until it ends, but anyone posts.
- A captured relay need not enforce any of this.
