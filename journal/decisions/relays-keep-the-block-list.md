# Relays keep each account's block list, and devices enforce it

The list stays as this describes. Devices no longer enforce it: see [the later decision](blocks-refuse-at-the-relay.md).

**The problem.** A stranger could add someone again after every decline, for ever, and each of her devices had to decline for itself.

## Where the list lives

It must reach a phone that replaces a lost one, which shares no secret with any other. These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| On each device | A new device starts with none. |
| In a group of the person's own devices, or encrypted under the grant key | A replacement has neither. |
| In the device list | Every enrolled device can look that up. Hashing hides nothing, as the directory can be listed. |
| **In the account's shard, shown only to its devices** | Chosen. Relays learn whom a person blocks, which they could infer from her leaving each of his groups at once. |

We first sketched a request for each change. A repeat that arrived late could then undo a later unblock. So a device sent the whole list with the next version, and the shard kept the highest.
That lost edits in other ways, and lists are now [merged](answers-belong-to-the-person.md).

## Who the adder is

A newcomer knows only who committed its addition, and [any member may commit another's](additions-outlast-their-askers.md). That errs both ways: a blocked person's addition would show if a friend committed it,
and a friend's would be silently lost if a blocked person did. Carrying the signed request in each Welcome would cure only the first, as the committer could leave it out.
Since the leader has the list, it leaves such an addition to its author. It also sends no push for the group.

The relay does not refuse the addition. One blocker would then fail a commit of 2,000, and the refusal would name her.

## Tests that changed

Two tests added a device again after it had declined, and now unblock first. The random histories and the simulator called a decline unasked unless it was made on that device. They now also allow one that its owner made of the same request on another.
