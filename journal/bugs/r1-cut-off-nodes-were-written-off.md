# Nodes that were only cut off were counted as lost, and a minority then lost history

Bug: R1

Found by: the independent review of `48cb672` (stored history; the promises, checked from outside; the simulators). A soak of the simulator had shown one case before.

## How it showed

Three of nine relays were cut off on tight disks, 200 messages were acknowledged, and four other relays crashed. A member then read 512 of 800
messages (`audit/promises/tight_disks.py`). Seed 207551 of `hawser-sim --small-disks` is the same story. On empty disks it took a `replace` of the
absent nodes that was called off.

## The cause

A segment left the log once it outlasted a minority that *included* some absent nodes. That was done for nodes that had been down for `presume_lost_s`
if history was over its budget, for such nodes on any disks if they were leaving, and for any node that was down if the segments being placed were large for
the reserve. All of those keep their votes, and can return without the segment.

## The fix

With d of n nodes absent, a segment lies on n - d disks, so to outlast any f it must need at most n - d - f fragments. No code does better.
[The rule](../../crates/archive/src/planning/redundancy.rs) now holds to that for every listed node, on both lists during a change. The budget may spend k's slack and no more.
If that does not fit, the disks fill and messages wait. Status, a waiting `replace` or `remove`, and two alerts name `declare-dead` as the way out.

Taking the vote from a node that returns would have lost the same segments in the same events. Declaring nodes dead after a timeout would let a timer decide what cannot be undone.

Disks that really fill needed three more changes.

- Recoding now allows for the old fragments that have yet to be removed, and begins again at the oldest segment after a stall, so that abandoned fragments do not pile up.
- A cluster that was left alone for weeks has only history with a small k. Once the dead were declared, it took that k for the most that it might use, and filled up again, although a larger k
  would have fitted. Each catalogue now remembers the largest k that it has ever had.
- Recoding waits 30 s for lost nodes that are leaving, since they usually go at once, and the present list would call for far too small a k.

## What it cost

**Availability.** Dead nodes could be left in the list for good. Now, by arithmetic on `hawser size` (1.64 TB of history a day, and 1.66 TB of room on each disk):

| Down, of 40 | k | Each disk grows by | Messages wait after |
|---|---|---|---|
| 14 | 7 | 0.13 TB a day | 12.6 days |
| 19 | 2 | 0.72 TB a day | 2.3 days |

A disk of 8 TB would carry 14 for good. A long partition on tight disks now stops sends too.

**Format.** The archive's snapshot has two more numbers, and snapshots from before are not read.

## Tests

- `history_outlasts_a_minority_once_nodes_that_were_cut_off_on_tight_disks_are_ready` and `history_outlasts_a_minority_once_the_replacement_of_nodes_that_were_cut_off_is_called_off` in the simulator.
- `without_room_history_outlasts_a_minority_besides_nodes_that_were_long_cut_off` on 5, 9 and 40 nodes, and `messages_that_wait_for_room_are_taken_again_once_the_dead_are_declared`.
- `with_relays_down_messages_wait_for_room_until_those_are_declared_dead` on real relays.

Afterwards `audit/promises/tight_disks.py` read 800 of 800 in all three cases, `scripts/fill-disks` kept every promise, and seed 207551 passed. So did all 5,624 cases of the table of
remedies, in which no disk passed 3.68 TB. That table was run before the last change for R6.

`LOSSES=1 scripts/operate` was run twice on an overloaded machine. The second run kept every promise. In the first, the load generator was 18 s late at p99 and never made 6,090 of its sends, and the checker failed it.
It also found that one group's roster did not follow from the recorded commits, although all members had the same secrets. That run's record is gone, but [a false alarm of the checker](n14-a-late-committer-looked-like-a-fork.md) gives just that finding.

## Tests that were replaced

They asserted the old trade, or went on appending to full disks, which a relay does not do.

| Test | What changed |
|---|---|
| All that run the table of remedies, such as `every_remedy_finishes_and_fits_on_small_clusters` | The world refuses what the disks have no room for, but only while dead nodes still vote. No disk may fill or decline a fragment, as before. It now also checks that history outlasts a whole minority of the others if the dead return. |
| `harborline_recovers_from_a_lost_region_and_from_a_lost_minority` | Left alone for a month, history outlasts 19 more, where it was 13 and 8, and so is not short of space. The remedies for 14 dead must refuse nothing. |
| `a_cluster_that_loses_a_region_on_its_first_day_gives_back_only_slack_as_history_grows` | It ended with 10 or more to spare. It must now end with 19, having refused messages. |
| `without_room_a_segment_is_still_stored_only_once_it_outlasts_a_whole_minority` | It was "the rest of the minority", with the dead counted in. |
| `roomy_disks_are_not_spent_on_allowing_for_the_return_of_dead_nodes_that_are_removed` | It removed 14 dead nodes and a running one at once, and allowed no coding for their return. That now holds if the dead go first. `dead_and_running_nodes_that_leave_together_are_allowed_to_return_until_they_have_left` has the old order. |
| `dead_relays_are_replaced_on_tight_disks_which_never_fill` | It sends 40 messages during the outage, where it sent 160, which fitted only by writing the dead off. The new test on real relays sends 200. |

Somebody who had not written these changes checked each against the test that it replaced.

- The table of remedies keeps every assertion, and gains one. Its one concession is the refusal of messages while dead nodes vote, which is the new rule. Afterwards the full load must fit.
- The tests of Harborline, of the first day and of a segment without room now demand more redundancy. They give up only the old trade.
- The test of roomy disks keeps its limits, and its old order of events is checked for safety by the new test.
- With 40 messages, `dead_relays_are_replaced_on_tight_disks_which_never_fill` was weaker: no test replaced nodes on disks that the outage had nearly filled.
  `dead_relays_are_replaced_on_disks_that_have_filled_meanwhile` now does, with 200 messages.
