# A captured relay can revive a revoked phone

Bug: A25

Found by: the independent review of `48cb672`, by reading, for its ledger of known faults. SECURITY.md already stated it, and who first saw it is not recorded.

Open: A captured relay can hide a member's revocation from a sender for a day, and as a leader it can keep a revocation from nodes that have not seen it, which then attest the dead credential.

**How it showed.** It had only been read. In the first test, Ana revokes a stolen phone and goes offline. The relay goes back to its state from
before that. A member who has not seen her list adds "ana" to a group, and the stolen phone reads the next message.

A device that knew of the revocation already refused that phone, and any list in which it was valid. But the thief could get round that too, in two ways.

- The stolen phone links a new one, which then revokes it. The list shows the revocation that the device expects, and one more valid phone.
- Every device keeps the secret of its owner's first invitation. The thief enrols a new phone with that, in a list that starts again from nothing.

The thief could also revoke Ana's real phone in such a list, and a device that looked her up believed it for good.

**Cause.** A device list is signed and hash-chained, so a relay cannot forge an entry. But every prefix of the list is a valid list too, the keys of a revoked phone
can continue that prefix, and only the relay says which list is the latest. Devices remembered revocations, and not the lists that held them.

**First fix.** Once a device has seen a revocation in an account's list, it remembers that account's devices, their invitations, and which are revoked. In any later list, a new device is an
*impostor* if a revoked device or an impostor linked it, or if its invitation was another's. A revocation that one of those signed is not believed.

- An adder leaves impostors out, and raises an alarm, as it does for a list in which the revoked phone is valid.
- A leaf does not say who enrolled its device. So before a member encrypts to a device of such an account that it has not seen listed, it looks the account up. If the device is an impostor,
  the member raises an alarm, holds its messages, and removes the device if the policy lets it. If the list only lacks the device, it does the same but for the removal, which the relay's word must not cause.
- The owner's other devices revoke an impostor as soon as they are shown one. Neither that nor the removal happens [if a relay alone could have made it look like one](n61-a-relay-had-an-honest-phone-evicted.md).
- A member that reads of a revocation in a group's log fetches the owner's list, so it is protected in all its groups once that lookup has been answered, which a captured relay need not do. In a group of more than 256 it does so when it next writes there, unless it restarts first.

Pinning each list's head would have been simpler. But a list also forks when the relays are restored from a backup, and its owner could then never be added again.
A shorter or forked list in which no dead credential is valid or has acted gains a thief nothing.

**Second fix.** [A majority of the nodes attests each list](../decisions/a-majority-attests-device-lists.md), and a device adds nobody, and writes in no new group, without that. The first fix stays, for when all the nodes have been restored from a backup.
The cases below that were expected to fail now pass while most nodes are honest. `one_node_of_three_gets_no_revoked_phone_added_unless_the_authority_says_that_it_is_the_last` shows it on real processes,
and `a_captured_relay_with_a_revoked_phone_reads_nothing_in_a_group_of_its_own` covers a thief who does the adding.

**Third fix.** That left two cases.

- Nobody asked again about a device that was valid when it was added, so a captured relay could leave its departure out of the log for good. Now [a sender asks the nodes about all members once a day](../decisions/senders-recheck-members-daily.md)
  (`a_captured_relay_cannot_hide_a_members_revocation_for_days`, `nor_by_refusing_the_owners_list`).
- A node attested no list that a snapshot had rewound, but only until it restarted. It now keeps those in `undone.json` (`a_restarted_node_still_does_not_attest_a_list_that_was_rewound`).
  It also compares a peer's snapshot with the one on its own disk, if the peer's comes before that is installed.

A node still has nothing to compare if it never applied the revocation, if its disk is empty, or if it has restarted and the revocation is later than its own snapshot. Nor if it dies before it has saved the comparison.

**Proof.** No check of snapshots can end this. Of three nodes, A is captured and leads. In one run A and B log and confirm a revocation while C is cut off. Then B goes down, and A gives C a log or a snapshot without it.
In another run nobody revokes anything, and A is honest. C and an adder get the same bytes in both, so the adder takes the phone in both or in neither. To tell them apart, either revocations or additions must stop while one node of three is down.
In general, any two quorums would have to share two nodes, and remember through the loss of a disk. `a_node_that_never_saw_a_revocation_does_not_attest_a_snapshot_that_lacks_it` is expected to fail.

**What was tried and undone.** A device that has the evidence of the revocation, and was never shown the true list, refuses the revoked phone but not an impostor. To demand a list that reaches the head which the revoker signed gains nothing.
The thief keeps that prefix, links a phone, and appends the owner's very revocation, which need not be signed over the latest head. `a_device_that_has_only_the_evidence_of_a_revocation_adds_no_phone_that_the_thief_has_enrolled` does that.

We then built a stricter rule: add nothing that the revoked phone linked after that head. It made that test pass. But an honest relay serves the same list when a phone is linked just as its sponsor is revoked, and that phone was then never added.
`a_phone_that_was_linked_just_as_its_sponsor_was_revoked_is_written_to` failed with the rule, and is kept. By reading, the thief also has three ways round it.

- The relay chooses the evidence that a group's log shows. The thief's new phone can revoke the stolen one over a head that includes itself, and members who know better then see no need to speak.
- The authority signs no head, so a revocation by the operator binds no list.
- A list that starts again from the first invitation has no link in it.

**Lists with no revocation** were at first not remembered. So a device that had seen such a true list still believed one that started again from the used invitation, although SECURITY.md says that it refuses it.
Now it remembers its own list and every one that it looks up by a whole handle, as it does to add somebody. `a_device_that_has_seen_the_true_list_adds_no_phone_that_a_used_invitation_has_enrolled` fails without that.
Such lists are forgotten first (`lists_with_no_revocation_do_not_crowd_out_one_that_has_one`). They hold no message and cause no Lookup, since otherwise every new phone in a group would cost a Lookup by each member that knows its owner.
So they protect only the device's own additions, and only for the latest 1,024 accounts. `a_device_refuses_a_used_invitation_however_many_lists_it_has_seen_since` needed the second fix.

**That change, attacked independently,** had opened a hole. A device that was shown a fork first remembered the thief's phone as sound, and still wrote to it after it had seen the true list with the revocation.
Now the list that has an account's first revocation takes the place of the earlier ones. A device that it lacks is judged afresh, and only its invitation is remembered.
`a_phone_that_only_a_list_with_no_revocation_has_shown_is_not_written_to_after_the_true_list` fails without that, and passes if no such list is remembered. The controls are
`an_invitation_stays_used_when_the_list_with_the_first_revocation_lacks_its_phone` and `a_phone_whose_enrolment_a_restore_of_the_relays_has_lost_is_added_when_it_is_back`.
The reshaped test for the used invitation fails without its fix, and tests in `forks.rs` still fail when the rule for sponsors, for invitations, for a thief's revocations or for what is forgotten first is taken out.

**A false list that comes first,** and that most nodes attest, still wins if it has a revocation of its own, or claims the invitation. Of two phones that claim one invitation, the device believes the one that it saw first, as nothing tells them apart, and refuses the other.
`a_device_that_was_shown_a_false_list_first_adds_no_thief_once_it_has_seen_the_true_one` needed the second fix.

In one order of lists a device is worse off for remembering those with no revocation. If such a list is false and comes first, the true one looks like the fork, and its revocation is not believed.
The device then writes to the thief, whom it used to refuse. `a_true_revocation_is_believed_after_a_false_list_that_has_none` needed the second fix.
The change was kept, since that gives a thief no new power: a revocation of a spare phone in the false list always had the same effect (`a_true_revocation_is_believed_after_a_false_list_that_has_one_of_its_own`).
To undo it would let the thief in after the true list too. The independent check that found this saw no honest phone evicted from an account that has had no revocation, after a false list or after a restore.

**What was not built.** A member that finds an impostor and may not remove it does not tell the others. Its bare word would let any member halt a group, so it would have to send both lists, which can exceed a message.
The relay is captured whenever there is an impostor, and it sees that member look the account up. It can drop that member's messages from then on.

**Cost.** Each revocation causes up to one Lookup by each member that reads of it. A member's first message to a new device of such an account waits for one more, and so needs every shard to have a leader.
A device stores about 50 bytes for each device of up to 1,024 accounts. If a restore from a backup loses an enrolment, and its invitation is used again for another device, those who remember the first
take the second for an impostor. It then needs a new invitation.

**Tests.** `a_device_that_has_seen_a_revocation_adds_nobody_from_a_list_that_lacks_it`, `a_device_that_has_seen_a_revocation_adds_no_phone_that_the_thief_has_enrolled_since`,
`a_member_that_has_seen_a_revocation_removes_the_thiefs_new_phone_before_it_writes`, `a_member_that_the_list_lacks_is_not_written_to_and_not_removed_on_the_relays_word`,
`the_owner_revokes_the_thiefs_new_phone_as_soon_as_she_is_shown_it` and `a_device_that_has_seen_a_revocation_does_not_believe_one_that_the_thief_has_made_since`.
`a_replacement_phone_is_written_to_even_after_the_relays_have_been_restored_from_a_backup` is the control.
`a_true_list_that_news_of_a_revocation_has_overtaken_raises_no_alarm` covers a race with an honest relay, after which the device asks again.
`a_captured_relay_with_a_revoked_phone_cannot_add_a_reader`, in which no member has heard of the revocation, needed the second fix.

**Attacked independently.** That found [N61](n61-a-relay-had-an-honest-phone-evicted.md) and [N70](n70-a-replacement-phone-kept-an-old-name.md). If a restore of the relays loses a revocation, members that know of it
also hold their messages to that person's new devices, until it is made again (`messages_that_a_restore_of_the_relays_has_held_go_once_the_operator_revokes_again`).

**Checked independently.** The proof holds for three nodes. Two majorities of forty share two, so there the obstacle is only that an honest node forgets a revocation that it has logged and not applied. Nor does it cover the day, which is a choice of cost, and goes by the device's clock.

The part about the clock was [TE1](te1-a-clock-that-boots-into-one-date.md), and is fixed.

**Tried, for the day.** A sender asked the nodes before each message, unless it had within a second. The thief then read nothing in `nor_even_for_a_minute`, which is otherwise expected to fail.
But a Lookup needs every shard, so one shard's trouble then stopped every group. Three scenes failed in which a relay that lacks one shard must serve the rest, among them `a_relay_that_lacks_one_shard_still_serves_the_rest_five_seconds_after_a_flood`.
A newcomer with short runs was also held for longer than `a_newcomers_check_of_all_members_goes_on_where_the_last_run_left_it` allows. By calculation, each message to 8,000 members would upload 160 kB. It was undone.
A period between a second and a day was not tried. It would only narrow the window.

**Tried, for the leader.** Devices wanted so many signatures that they share two nodes with any majority, which is all three of three. With one real relay down for two days, `send` then exited with 4, against P2
(`with_one_node_of_three_down_for_days_devices_still_send_and_add_people`). It was undone.

**Not built.** On forty nodes that quorum is today's, and what is lacking is that a node remember each revocation that it has logged, through a restart or the loss of its disk.

**Where each case stands.**

| Case | State |
|---|---|
| The day between a sender's checks, on any number of nodes | A sender that does not ask before each message cannot know. Asking was tried, and stopped every group for one shard's trouble |
| A captured leader, and an odd list | Proved. For 2f + 1 nodes, let B and C each stand for f. Forty are 39 once one is declared dead, and 41 once one is added |
| Two captured nodes, and an even list | Proved likewise, as two majorities may share only those |
| One captured leader, and an even list | **Not proved, and not fixed.** One honest node of the second majority has logged the revocation, and may have forgotten it |

For the last, a node would have to keep each revocation that it has logged through a restart. After the loss of its disk, it would have to fetch them from a majority of the *other* nodes before it attests, and not from its leader.
`devices revoke` would also have to wait for a majority's signatures, as it now takes one relay's word that it is saved. None of that has been built.
