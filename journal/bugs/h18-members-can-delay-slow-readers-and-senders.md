# Members could delay slow readers, slow senders and each other

Bug: H18

Found by: the independent review of `48cb672` (the simulators). Its ledger of known faults lists all or part of it too.

Open: A long stream of removals holds up a sender whose round trip is over about 5 s.

## Large messages in a small group

One member posted 2 MB a second, and a reader that had fallen behind fetched history at 0.65 MB a second. Groups of up to 16 had no limit on a person's bytes but the gateway's.

A person now has at most 256 KiB a second in any group, after a burst of 4 MiB, and those who are a quarter of a burst in debt share that rate. So colluders gain only their bursts.
The rate is an eighth of the operator's `request_kib_per_s`.

**Cost.** More than 4 MiB of messages at once is slowed. Files are not affected. Every message now costs the leader a lookup of its sender's owner.

**Tests.** `one_member_cannot_fill_a_small_groups_log_faster_than_a_reader_catches_up` and `nor_can_four_members_together`.
`one_person_can_make_a_large_group_download_only_so_much_whatever_their_devices` has 255 members where it had 64, since at 64 the new limit is the lower.
`a_device_that_does_not_read_holds_up_no_other_and_catches_up_later` raises the limit, so that it still floods at 2 MiB a second.
Both were checked independently. The first still fails without the limit on what a group downloads, and the second has the same workload and assertions as before.

## A stream of removals

Each removal shuts out the messages in flight, and the next came 600 ms later. A sender with a longer round trip never got one in.

Once a sender has lost for 2 s, [one gap is stretched](../../crates/sequencer/src/scheduler/starved_senders.rs) to 1.5 s, or up to 5 s if the leader has seen its messages come that late. The removal that waits still takes effect on time: from when its turn would have
begun, the gate takes only messages that it had already refused by then. The device that is going reads nothing that was written later.

At first that device could be the starving sender itself. By stale messages with a sequence number far ahead it put off its own removal's commit, and was the only one heard meanwhile. No gap is now stretched for
a device that is going.

No gap suits every sender. A message must be encrypted after one removal and arrive before the next, so a sender's round trip is the least that a commit must wait for it.
Revocations are never held back.

**Proof** that a limit must remain. A leader sees the same from a member that waits before it posts as from a slow one, and everybody else is silenced during the gap. With no limit, one member could thus stop a group for as long as it liked.

**Cost.** In a long stream, one removal's commit in about four seconds comes up to 0.9 s later, and others' messages wait for it. For the slowest senders it is one in 15 s, by up to 4.4 s. A member can cause that by pretending to starve.

**Tests.** `a_stream_of_removals_does_not_starve_a_slow_sender`, `a_stretched_gap_lets_in_nothing_that_was_written_after_its_removal_was_due` and
`a_device_cannot_put_off_its_own_removal_by_pretending_to_starve`.
`a_stream_of_removals_does_not_starve_a_sender_that_is_slower_than_a_stretched_gap` has a sender that needs 2 s. `a_stream_of_removals_does_not_starve_a_sender_however_slow` shows what is left, and is an expected failure.
The first of these tests used a group in which only admins may post, so its sender could never have been heard. Anyone may post in it now, and nothing else has changed.
That was checked independently: the sender was no admin, and the new form still fails if no gap is stretched.

## False reports

Eight of twelve people reported a sound commit as unreadable, and its author could change nothing for two minutes. A relay cannot check a report without holding a group secret, so eight liars
and eight victims [must get the same answer](../decisions/suspensions-grow-with-accusers.md). What can change is what that answer costs an honest person.

Only a commit can poison a group. So a person who is suspended on reports is now sent a Collect, and [another member commits](../../crates/sequencer/src/scheduler/suspended_proposals.rs) the rotation or the additions.
The turn goes round the people who are online, in case the liars leave the proposals out. Removals were always committed by others. An operator's suspension still rules out proposals.

At first that turn could go to a removed device, if a node that was behind named it as online, and so showed it who was being added. Only members are now considered
(`a_removed_device_is_not_handed_a_suspended_persons_additions`).

A rejoin and an addition of 256 devices or more need the person's own commit, and still wait. So does everything while no honest member is online.

A change of policy needs one too, so a suspended admin gets [three such commits, and then one an hour](../../crates/sequencer/src/scheduler/reprieves.rs). That was first rejected, as it gives a real poisoner more commits.
But poison now only delays messages, and an admin could have every member removed anyway. Having another member commit the policy would clash with the one that its own removals may need.

**Cost.** A real poisoner can add people while suspended, if the policy lets it, and as an admin can poison those few commits. The sequencer's stored format changed, to tell an operator's suspension from the other kind.

**Tests.** `false_reports_by_many_people_delay_an_honest_persons_changes_by_seconds`, `a_falsely_accused_person_adds_somebody_although_the_liars_leave_that_out_of_their_commits` and
`a_person_whom_an_operator_has_suspended_has_nothing_committed_by_others`. `false_reports_by_many_people_delay_an_honest_admins_policy_by_seconds` and `a_suspended_admin_has_only_three_such_commits` test the policy.

Four tests took a rotation that did not happen as the sign of a suspension. `a_suspended_person_commits_nothing_from_any_device_even_with_a_removal_waiting` now checks who made each commit.
In `the_culprit_may_not_commit_for_a_while_but_can_still_talk`, `a_change_of_leader_does_not_end_a_suspension` and `a_culprit_cannot_put_the_quorum_out_of_reach_with_devices_of_its_own` the others go
offline first, so that only the culprit could commit. All four were checked independently, and each fails if a suspended person may commit.

## Skipped generations

Every reader derived up to 1,000 keys for each of a member's messages, even for one that then failed to decrypt, as the limit applied to each message alone.

A sender now also has a token bucket of 2,000 in each epoch, which each of its messages refills by four. A message is charged before it is opened. An honest sender passes over at most two keys of an epoch
for each message, those of a copy that was not logged and of a blank, so it never empties the bucket. The allowance for expired records is not charged.

**Cost.** Each message's sender data is decrypted twice. The bucket is not saved, so a reader that has restarted may read a hostile message that the others show as unreadable.

**Tests.** `a_member_cannot_make_readers_derive_a_thousand_keys_for_each_message` counts the keys, as does
`nor_can_it_make_the_victim_of_a_poisoned_commit_do_so_when_it_reads_them_late`, and `a_sender_that_burns_two_keys_for_every_message_loses_none` is the honest case.

The stretched gap and the proposals of suspended people were checked independently, by reading. No way was found to put off a removal or a revocation by them, or to have a device that is going heard or handed a proposal.

## In the simulator

After these fixes 2,000 fresh `--hostile` seeds passed, and 1,199 of 1,200 with `HAWSER_HARSH=gang`. Seed 91200808 failed with or without them. In it two people take turns at poisoning commits for too few
to be suspended, so there is never a moment at which no honest member is rejoining, and the simulator waited for one. [It now times those rejoins instead](../runs/the-hostile-bounds-were-tightened-again.md).

Four colluders once delayed an addition past 10 s, in seed 91200579. That seed passed even before these fixes, and nothing like it was found again. People take turns, so each colluder can still add
a lease and a second's pause to another person's wait.

## How far the proof goes

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed.md) found that the proof above shows only that a gap needs a limit. No other design avoids one.

A sender with a round trip of R hears of a commit, encrypts, and reaches the gate R after that commit. The gate may take the message only if no removal has been committed meanwhile, as the removed device could read it (P6).
So in a stream of removals, the sender is heard only if one of them waits for R. Meanwhile the others' messages either wait too, or are read by the device that is going.
A member can claim any R, by waiting before it posts. So whatever bound is put on a removal's delay, a sender that is slower than that starves while the stream lasts.

That the bound is 5 s is a choice. Each second more is one for which any member can silence a group during a removal.
