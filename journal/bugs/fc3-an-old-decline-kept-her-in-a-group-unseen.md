# An old decline kept her in a group unseen

Bug: FC3

Found by: the independent test of the fixes at `bf903d15`.

Open: A block from a replaced phone or an earlier release hides that person's new group without leaving it, so a contact's messages there stay hidden until the block is lifted or repeated.

**How it showed.** Ana declined a stranger's group and replaced her phone. The stranger added her again, and she stayed a member with the group hidden. A contact's `add` then changed nothing, and his message never arrived.

**Cause.** Since [K13](k13-the-block-list-is-unsigned-so-a.md), an entry that no valid device has signed only hid a group.

**Fix.** A decline hides a group only while the device finds out who added it. If any of her devices signed it, even one that has ended, it turns away a stranger's repeat. Otherwise it counts for nothing.

**What is left.** A block has the same fault, and no fix was built. Leaving on it would let a stolen phone's block leave groups, which is K13. Ignoring it would show her a blocked person after each recovery.
She would have to be asked which of the old blocks are hers.
By reading, a declined group also stays hidden if she has several devices and each lacks one of her accepted groups, as each then leaves the verdict to another.

**Cost.** A thief's decline goes on turning strangers away from that one group, until she unblocks its sender. A request that an earlier release declined is shown once more if it is repeated.
So is any repeat on an only device that lacks one of her accepted groups, and so cannot tell a stranger from a contact.

**Tests.** `a_revoked_phones_decline_turns_a_stranger_away_and_lets_a_contact_add_her` and `a_decline_that_a_relay_forges_leaves_no_group`.
[A script](../../audit/bugs/signal/fc3_an_old_block_hides_a_contacts_messages.py) shows what is left.
