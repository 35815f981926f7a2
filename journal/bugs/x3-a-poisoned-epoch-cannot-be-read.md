# The messages of a poisoned epoch were lost to its victims

Bug: X3

Found by: the independent review of `48cb672` (the sequencer; the simulators). Its ledger of known faults lists all or part of it too.

**How it showed.** One member spoilt the path secret for half of the tree, while those members were offline. Nobody reported it. The author was removed, and
the admin wrote on each of seven days. The four victims returned, rejoined, and read none of the seven. A spoilt Welcome did the same to a newcomer.

**The cause.** The relay cannot check a commit's encrypted parts. A victim never got the secrets of that epoch, nor of any that followed until it rejoined or was
reseated, and nothing gave them to it afterwards.

## The fix

The victim keeps the ciphertexts. Any member that was there later hands it those epochs' secrets, which that member has kept in a form that it cannot open itself.
Rejoins and reseats are as they were. [The protocol](../../docs/protocol.md#delayed-messages) has the rules.

1. **Escrow** ([`escrow.rs`](../../crates/device/src/group/recovery/escrow.rs)). An epoch's *link* is an exporter value, which is gone once the next epoch is entered. A member keeps each epoch's secret
   masked by the previous link, and sealed to the leaf of each device that the commit added. If it has no previous link, it seals the secret to every other leaf.
2. **Holding** ([`delayed.rs`](../../crates/device/src/group/recovery/delayed.rs)). A victim keeps its last link and leaf key, each missed epoch's context and confirmation tag, and each ciphertext.
   A sender's later messages wait behind that sender's unread ones, and behind nobody else's.
3. **Asking.** Once it has keys again, it posts a Want. A member that has something to give waits a random time, and posts an Answer unless another has.
4. **Reading.** The victim checks each secret against the epoch's confirmation tag, and each message against its sender's signature. Then it wipes the old keys.

A member can also add a device by a key package that it has seen before, whose secret has been erased. So a device keeps the private key of each erased package's leaf until the package
has expired. That key opens no Welcome, but it opens the seal (`a_newcomer_that_is_added_by_a_package_whose_secret_is_gone_misses_nothing`).

Let an honest sender and a victim both be members of an epoch. If the sender has no mask for it, or the victim was added by it, the sender has a seal for the victim.
Otherwise both were in the epoch before. So, by induction, the sender alone can restore all of its own messages, whatever others do.

## What an independent attack on the design changed

A mask ignores the commit secret, so a chain of masks runs through every key change and removal. Most findings followed from that.

| Finding | Now |
|---|---|
| A device's own masks and its last resort's secret opened every epoch since its Welcome | The chain breaks at the first change of a key package's leaf, where the device seals to every leaf instead |
| What a device was owed only grew, from its first gap to its last | Each gap is a range of its own, which ends when the device says that it is not waiting |
| Answers went to a device that the supplier had asked to have removed or revoked | Nothing is given while any message would be held |
| A relay could repeat or reorder held messages | They pass the same checks of window, policy and number |
| A late Want replaced a newer one, and nothing ever asked again | Wants go by their records, and are repeated after a day, then two, and so on |
| A false answer used up the key for the true one, and cost a million key agreements | The key lasts for the gap. Only the one leaf key of each epoch is tried, and the first false share ends the answer |
| A sender that had lost its escrow held up its own later messages for 60 days | The Want names the senders, who answer even with nothing |
| A deletion from the sender's other device overtook the held message, whose words then stayed | It is applied again when the message comes |
| Escrow and requests were unbounded | Both are capped, and answers are rationed for each person |

## What an independent attack on the code changed

It found no way to an epoch of which the attacker was no member, by reading or in 300 random histories of poison, removals, additions and restores.
Each finding has a test in [`abuse.rs`](../../crates/device/tests/core/escrow/abuse.rs) or
[`timelines.rs`](../../crates/device/tests/core/timelines.rs) that failed before.

| Finding | Now |
|---|---|
| One member answered each Want with a single true epoch. That silenced every honest supplier each time, and each new Want used up the victim's ration | A person silences the others once, however useful the answer. A Want that replaces an unanswered one keeps its turn. So a long gap may get a few more answers than it needs |
| A supplier that could not read a phone's last message, for poison or because it had been restored, gave that phone's thief the epochs before it | An unread message raises its sender's floor, and ends its debts once it is read |
| Rations were for each group, so one person with 30 groups could spend a supplier's daily quota | A device has one ration for each person |
| A member who may not post filled every timeline with notices, by Wants that could not be decrypted | Those of such a member are not shown. Those of others are, or a relay could hide any message by marking it as a Want |
| A relay left a message out of a gap with no alarm | The sender's next record raises one, read or not |
| A delayed edit or reaction undid a later one from the same person's other device | They go by their records, which the browser's store now keeps |
| Every edit of a held message was kept, and each wrote all the others again, up to 64 MiB | The deletion or the last edit is kept |
| A relay crashed a device by giving the device's own message the largest epoch | The sum saturates |

SECURITY.md now also says that a waiting message is on the disk as plaintext, and that a poisoner can keep a phone's earlier gaps open to its thief.
The changes to existing tests were checked independently: two expected failures lost only their marks, and the others only follow new types.

The fixes in that table were checked independently, by reading and by the hostile simulator with restored phones. No fault was found in them, but the check found two more losses nearby:
[N94](n94-old-leaf-keys-were-pushed-out.md) and [N110](n110-one-gap-blocked-the-later-ones.md). The three changes that follow were checked independently too. That found no fault in the first two, and two in the third:
[N122](n122-a-removal-gave-erased-masks.md) and [N123](n123-a-removal-ended-the-seat-before-the-fetch.md).

So were the four tests that they changed, and none was eased to pass. Each of the two that were replaced demanded a loss in the very scene in which an expected failure forbade it. Their bounds are kept for the scenes
in which the loss remains, and the longer delay is recorded below as a cost. The two with longer gaps assert what they did, and the first one's old scene is still tested, for delivery.

## A sender that has lost its escrow

A sender that has been restored, or removed and added again, may be unable to supply its own messages, and its later ones wait behind them. At first the victim gave the earlier ones up after a day, though another member
could have supplied them later. Showing the later ones first would break the promise of order.

Now it gives a message up early only when nobody can supply it. A sender that has kept its escrow speaks for all, by the induction above. One that has lost it must be added or rejoin, which the victim sees in the log.
Then every member that may have been in a missed epoch must answer that it has nothing. The victim asks them by name if they are at most 8.
Polling a larger group would let one poisoner start a number of messages that is quadratic in its size. Otherwise it waits for as long as escrow lasts.

**The cost** is delay. If a member that was there never connects again, or nobody in a larger group has the keys, that sender's later messages wait for up to 60 days. Nobody else's do.

`a_sender_that_cannot_supply_costs_no_message_that_another_can_days_later` was the expected failure. A test that the later messages are held up for only about a day demanded the loss
in the same scene, so it has been replaced by three tests: `a_message_that_nobody_can_supply_holds_up_later_ones_for_only_about_a_day`,
`nor_for_longer_if_the_other_members_all_say_that_they_were_cut_off_too` and `a_supplier_that_never_returns_holds_up_later_messages_for_sixty_days_and_loses_none_of_them`.
A first version took no sender's word. A phone that was restored from before a gap then waited 60 days for everybody in a large group
(`a_backup_from_before_a_gap_that_nobody_is_owed_any_more_hears_a_large_group_again_in_a_day`).

## A gap of more than 64 MiB

Held messages are in memory, as a device reads its store only when it starts. Beyond 64 MiB, the person who had most lost their oldest.

Now a further ciphertext is left with the relays, and the device keeps its place and its hash, which count for 288 bytes. When the epoch's secret has come, and there is room or the message is its sender's next, the device
follows the log again from that record. It reads no new record meanwhile, as one might end its seat. The secret stays on its disk until those messages are read.

**The cost.** That part of the log is downloaded twice, and the group is catching up meanwhile. What was left can be had for the retention period, and not for twice as long. The store has a new format.

`a_gap_of_any_size_is_filled` was the expected failure. A test that a flood costs only the flooder's oldest messages demanded the loss in the same scene.
`a_flood_into_a_gap_costs_only_the_flooders_messages_and_only_once_they_have_expired` replaces it, with the same bounds. Two more tests have crashes, a removal and a lying relay.
The hostile simulator, with every ciphertext left, found that one which waited behind an unreadable message was not fetched before it expired
(`what_was_left_behind_a_message_that_nobody_supplies_is_fetched_before_it_expires`).

That still lost what expired on the relays first, and all beyond 128 MiB of places and plaintexts. So every app's device now [pages held messages out to its store](../decisions/held-messages-are-paged.md), with no limit.
Leaving them remains for a driver that reads no pages, and for what an earlier release left. [`paging.rs`](../../crates/device/tests/core/epoch_recovery/paging.rs) has the tests, of which
`any_amount_can_wait_behind_a_delayed_message` and `a_gap_of_any_size_is_filled_however_late_the_answer_comes` were expected failures.

## A victim that is removed

A removed device may not post and is served no later record, and a removal may not wait for a supplier to connect. At first the commit that removed it carried up to 22 masks, unasked.
That failed whenever the committer was a victim too, the gap was long or many were removed, and it [gave a thief erased masks](n122-a-removal-gave-erased-masks.md).

Now the device asks afterwards. Its request and the answers are GapNotes: records that are not under the group's keys, of which the relays serve it only its own.
A first design sealed the answer to the device's leaf. That would have let the thief of any removed phone ask for what the phone had erased, so removal would have been weaker.
An answer is instead sealed to the gap's *anchor* ([`removed.rs`](../../crates/device/src/group/recovery/escrow/removed.rs)): the link of the epoch before, every key that the device then held in the tree, and its leaf in the gap.
Whoever has all those could have followed sound commits through the same epochs, so an answer gives nobody more than the log would have without poison. The link and the leaf alone would not do, as a removed member has the one and a later thief the other.
Members keep no old trees, so the victim proves its path against the old tree hash.

**The cost.** A member keeps 65 more bytes for each epoch in escrow, and about 50 for each device that it added, and derives one more public key for each commit. It keeps the masks of a removed device's silent epochs for 60 days, as if that device had stayed.
A removed device can add 16 requests of 64 KiB to the log and then one an hour, and learns who answers. If nobody does, it shows its messages as delayed for 60 days, where it gave them up at once.
If it is added again meanwhile, those senders' later messages wait behind them. A gap that began before the upgrade has no anchor, so it is lost if an upgraded member removes its victim before it asks. The device's and the sequencer's formats changed.

**Tests.** [`parting.rs`](../../crates/device/tests/core/epoch_recovery/parting.rs) tests delivery, and [`thieves.rs`](../../crates/device/tests/core/epoch_recovery/thieves.rs) plays the attacks.
`a_victim_that_is_removed_long_after_the_poison_reads_what_was_sent_while_it_was_a_member` and `a_lone_victim_that_is_removed_before_it_can_ask_reads_what_was_sent_while_it_was_a_member` were expected failures.

## A removed victim of a Welcome

Its anchor is its package's init key, which a member learnt only from the commit that added it. So those who came in that commit or later could not answer, and nobody could answer a founding member.

A package's leaf now repeats the init key in an extension. The tree hash vouches for that, so every member can seal to it, however late it came. Whoever has that key and the leaf's could have opened a sound Welcome, so a thief gains nothing.
Checking the commit against the transcript hash, as a review proposed, would have helped neither later members nor founding ones.

**The cost** is 37 bytes in each package, and in its leaf until the first change of key. A package that an earlier release made has no such key.

**Tests.** `any_member_can_answer_the_removed_victim_of_a_spoilt_welcome` and `nor_does_it_get_any_epoch_from_a_later_member`. The hostile simulator met this in seed 156876022082297, and its oracle had been eased for that.
It now excuses a removed reader only in the case that is left, and only if the message has ended or the group still counts some as delayed.

## What was rejected

- **Senders send again.** Every sender must return and answer every victim, and a removed sender's messages stay lost.
- **Members keep plain keys.** One stolen disk would then open 30 days, deleted messages included.
- **Members forward their timelines.** Those have no signatures, and would cost the gap's whole size for each victim.
- **Waiting for a confirmation of each commit.** One member's word says nothing of another subtree, and waiting for all lets one sleeping phone stop the group.
- **A Want in a commit's authenticated data,** for members who may not post. Answers need the same way in, as a sender may since have lost that right. So the gate takes
  both from any member, up to 12 KiB, and receivers show nothing that came that way.

## What cannot be done

Short of zero-knowledge proofs of path secrets, or of each sender encrypting to every leaf:

- **A member that was there must connect after the victim asks.** The committer chose the only bytes that lead into the epoch, and the relay holds no secret.
  If every such device has left or is lost, so are the messages.
- **An epoch that only its poisoner entered** stays closed. Only the poisoner's own messages are in it.
- **It costs forward secrecy,** as a supplier cannot tell a victim from its thief. [SECURITY.md](../../SECURITY.md#delayed-messages-and-forward-secrecy) states how much.

## A supplier that came after the gap began

A later member has only the asker's word for which keys it held before the gap. So each Welcome now [hands over](../../crates/device/src/group/recovery/escrow/inherited.rs) the public side of the anchors that its committer has seen:
the link's key and the tree hash, for its last 128 epochs in escrow. The newcomer checks the victim's path against those, and seals its answer to the whole anchor.

The newcomer cannot check that list. An adder could forge a tree in which a stolen phone's leaf key is the only key that it lacks, be removed, and then open the epochs after its own removal. That would weaken removal.
So the list counts only for the epochs before its adder is removed, rejoins or is reseated, and is never passed on.

**The cost.** A Welcome to a group of up to 256 devices grows by 66 bytes for each such epoch, to at most 8.5 KB, which the newcomer keeps as long as its first epoch is in escrow. Larger groups send none.
Whoever controls an adder while it commits, and later steals a phone that is then removed, can open that phone's silent epochs for as long as the adder kept its seat. The device's format changed.

**Tests.** `any_member_can_answer_the_removed_victim_of_a_spoilt_commit` was the expected failure. `a_later_member_can_answer_after_its_adder_has_left` and
`an_adders_word_gives_a_thief_nothing_and_nobody_an_epoch_that_the_adder_was_not_in` are new.

## What is left

A victim that a *commit* cut off, and that is then removed, can be answered only by a member that was in the epoch before the gap, or by one that such a member added. The second covers only the epochs until its adder went,
and needs that adder to be honest and on this release. The device shows the other messages as delayed, and after 60 days as undecryptable.

**Tried.** We had a later member seal its answer to the asker's leaf alone, which is the one key that it can check. The victim then read everything, and the expected failure below passed.
But so did the thief of a removed phone: in `nor_does_it_get_any_epoch_from_a_later_member` he opened an epoch that the phone had read and erased. That weakens removal, so it was undone.

No answer for those can be safe with today's trees. The later member's keys and tree are the same whether or not the asker entered its epochs, and a thief has the asker's leaf and signature keys.
It takes new evidence: a forward-secure value in every leaf, or the log from before the later member joined. [Both have been tried](#two-kinds-of-new-evidence).

A device that was added by a package whose secret it had erased also gets nothing once it is removed. It holds just what the thief of a phone that had joined by that package would.
A victim that rejoins twice, and asks in between, gets no seal for its first gap from [a supplier that has missed all of that](je4-a-late-supplier-wiped-its-escrow.md#what-is-left).
The [limits](../../SECURITY.md#limits) on escrow can lose messages too.

Open: Messages that a faulty key change has delayed can be lost if no member who could read them returns within 60 days, or in some cases if their reader is removed first, or is cut off again while all of those stay away for 30.

## The cost

At 8,000 members, by `what_a_member_of_8000_pays` on a busy machine:

| | Without escrow | With |
|---|---|---|
| Joining, in memory | 0.48 s | 0.94 s |
| The device's store | 3.2 MB | 4.0 MB |
| Following 100 commits | 0.72 s, and 5.5 kB more | 0.77 s, and 9.4 kB more |

A device pays for those 8,000 seals when it joins, at its first change of key after a Welcome, and when it gets new keys after a gap. A seal goes once its member has shown a later epoch.
Each victim that holds a message posts a Want, and every member downloads that and its Answers. When path secrets were spoilt for 4,096 of 8,000, the log took about 9,300 such messages.
A person may post about five Answers a second to a group of that size, so with one supplier online they would take over 12 minutes.
`hawser-load` cannot afford the seals for every device, so it has about 192 in each group keep them (`Config::suppliers`).
Every member decrypts all those messages, which is 70 million for the load generator. On a machine whose load was over 100, `poison.toml --spoil path-secrets` did not drain in its 200 s,
and ended with P12 (behind). It held at `--scale 2`, where the commit cut off 101 devices, and later [at full size on a quieter machine](../runs/checking-that-poison-loses-nothing.md).

The device's store has a new format. The protocol has two new kinds of plaintext, and a byte of authenticated data that tells the relay which messages those are.
In a group where only admins may post, any member can now make the others download such messages, at the usual rate for a person.
Late messages are listed when they arrive, with the log's time, so members may list messages in different orders. An edit, deletion or reaction that
overtakes one is kept with it, and applied again when it comes.

## The tests

`a_member_cannot_make_those_who_are_offline_miss_acknowledged_messages` first showed the bug. [`rescue.rs`](../../crates/device/tests/core/epoch_recovery.rs) tests delivery, among others by
`every_message_arrives_once_and_in_order_whatever_is_poisoned`, and [`escrow.rs`](../../crates/device/tests/core/escrow.rs) plays the attacks.
`a_later_member_can_answer_for_the_epochs_after_its_adder_left` is the expected failure.

**Checked independently.** The limits hold, but the last only for today's trees.

## Two kinds of new evidence

Each was built as a prototype, and run against the tests of removed victims and of thieves. No thief gained anything in those.

| | [A hash chain in each leaf](../tried/a-hash-chain-in-each-leaf.patch) | [The victim shows the log](../tried/a-victim-shows-the-log.patch) |
|---|---|---|
| The evidence | A commit's leaf holds the end of a chain of 4,096 links, and its owner erases one in each epoch. The victim shows the link for its gap, which no later thief has | The commits from the poison to the later member's Welcome, which lead to its transcript hash. The first one's signature vouches for the old tree |
| The answer is sealed to | The leaf | The leaf and its path. The transcript has no link |
| The expected failure above | Passed | Passed |
| A victim that has never changed its key | **Still lost the message.** A key package cannot name a chain's first epoch | Passed |
| A member who came 120 commits after the poison | Passed | **Still lost the message.** A request has 64 KiB |
| It costs | A longer leaf, and 4,096 hashes for each commit | Up to 64 KiB on the victim's disk, and in the log for each request |

Both also failed for a victim that came in a batch of 300, but that scene had no control.

So each narrows this case, neither ends it, and both are left to finish. Neither helps if no member who could read the messages returns.
They were not merged. Both change stored layouts and have no migration yet, and each gives an answer to fewer keys than today's, which nobody has attacked independently. A mistake there would weaken removal in every group.
