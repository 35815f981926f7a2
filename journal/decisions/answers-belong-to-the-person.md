# Answers belong to the person, and only proof leaves a group

The list stays as this describes. Devices no longer enforce it: see [the later decision](blocks-refuse-at-the-relay.md).

**The problem.** A [block list](relays-keep-the-block-list.md) reached all of a person's devices, but consent stayed on one, and the list with the highest version won.
So a block cost other devices their groups (J1), a queued unblock undid a later block (J4), a rollback lost blocks (B2), and neither a second device, a new phone nor the pushes knew what she had accepted (J6, WP3, U6).

## One list, which is merged

It holds blocks and declines, each with an id; the ids that have been lifted; and for each group the latest epoch at which it was kept, declined or unanswered. An answer covers the places that began by its epoch, so it ends with a leave.
A device sends only what the relays' list lacks, and the shard merges that in. Nothing is overwritten, so repeats, backups and rollbacks need no cases of their own.

A device keeps every ordinary group as it enters it. We weighed keeping only what was accepted by hand, with exceptions written at the time of a block. That writes less, but fails whenever the device that blocks is not the one that has the group.

Only the relays vouch for what is kept. So a place that is kept elsewhere counts as a contact's group, and its members do not become contacts. A captured relay could already have that by calling a seat a replacement's.

An acceptance is signed, and does make contacts on every device. Without that, [one device left what another wanted](../bugs/vc7-a-second-device-left-a-contacts-group.md).

## One verdict

| Evidence, of which the first counts | Verdict |
|---|---|
| The place is kept | Ordinary |
| The place is declined, or a stranger repeats a declined request | Leave |
| The relays have a block of its adder, or a stranger adds her and all its admins are blocked | Leave |
| The same, but an Entry, a backlog or the relays' confirmation is on its way | Hidden until that comes |
| The adder is a contact, or the place was an earlier device's and is not recorded as unanswered | Ordinary, and then kept |
| Otherwise | A request |

Leaving takes the [signature](../bugs/k13-the-block-list-is-unsigned-so-a.md) of one of her devices. A device that may lack some of her contacts shows what it would leave only as a stranger's.

**The list cannot tell of an addition that no device has seen.** So a device with a sibling [asks the group's leader](../bugs/cd1-a-sleeping-device-leaves-on-an-old-decline.md) just before it leaves, and judges by her latest addition.
Reading the log would prove the adder, but costs a blocked person's whole backlog. The relay's word can only make the device stay, which a forged keep does too.

**Hiding failed.** Wherever proof was lacking, a device used to keep its seat and hide the group. Nobody can add a member again, so whatever others wrote there was never shown, and they could not tell.
That was patched four times before [the state was removed](../bugs/fc3-an-old-decline-kept-her-in-a-group-unseen.md). Each doubtful case is now left or shown, and [can be wrong](../bugs/cd2-a-block-that-cannot-be-verified.md), but somebody sees it.

**Dating failed.** We first dated blocks, and left only places that began later. That needs a tree for each addition, compares two shards' clocks, and leaves standing the groups for which a flooder was blocked.

## Cost

- A log entry and a notice to her devices for each group that a person enters, and for each request that is shown. Those of one round trip are one entry.
- About 100 bytes of a relay's memory for each. The list holds 5,120 kept places, and 256 each of declined and unanswered ones. The unanswered make no room, so strangers cause at most that many changes.
- Relays learn which groups a person keeps.
- Devices store format 24. A list is stored as a sequence of facts whose first two variants are the old entries, so relays' logs and snapshots need no migration.
