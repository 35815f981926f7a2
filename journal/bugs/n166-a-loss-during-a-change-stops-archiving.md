# A minority that dies during a change of the nodes can stop archiving, and then writes

Bug: N166

Found by: an independent tester of the promises.

**How it showed.** On real relays, two of five nodes were leaving and two others died. In another run, two of three were being replaced and both new nodes died. Every shard had a leader, but no file could be sent,
and messages were refused once `archive.backlog_mib` was used up. `hawser admin status` exited with 0, and said that writes went on. That breaks promises D2, P2 and D18.

**Cause.** During a change, a segment is stored only once it [outlasts a minority of both lists](../decisions/votes-wait-for-history.md). No code does that if only a minority of the next list is up.
Status looked at votes, leaders and disks, and not at the archive.

**What is fixed.** Status exits with 9 and names `call-off` as soon as too few of the next list are up with room for fragments. It also exits with 9 if a shard's backlog is full for any other reason, such as failing disks.
Its count of the nodes that may be lost, and `hawser_spare_nodes`, allow for the next list. The guide used to advise removing joining nodes that are down, which let the nodes that they were to replace leave as well. It now advises `call-off`, after interrupting the change's command, which would otherwise repeat its order. That ended the stall in both runs.

**What was tried for the stall.** While the next list had too few nodes, new segments were planned for the present list alone. That ended the stall, and lost history in the second test below.
The completion of a change is an entry in shard 0's log, which rests on verdicts from before it was proposed. So another shard's leader cannot tell that none is on its way, however long it waits.
A segment that it stores meanwhile may be on only one node of the next list when that list takes over. That is the loss of [R6](r6-running-nodes-left-while-another-was-cut-off.md), so the attempt was undone.

A sound fix has to suspend the change in a version of the list, which a completion could not follow, and have the verdicts after it resumes cover every segment that was placed meanwhile.
That changes the list's format and the rule for completing a change, and has not been tried. Instead [the cluster now calls the change off](../decisions/orders-are-compare-and-set.md) once it has blocked the archive for 30 s, if a file is waiting or a backlog is half full. So no file waits much longer than that. The price is that the operator must repeat a change that may have run for hours.

**Cost.** Status says that writes have stopped while only files wait, and the messages that their senders wrote after them. `/status` has one more field for each shard.

**Tests.**

- `a_change_that_keeps_a_file_waiting_is_called_off` shows the call-off, and `archiving_waits_for_a_call_off_when_most_of_the_next_list_is_down` why it is needed.
- `history_outlasts_a_minority_if_a_change_that_was_allowed_is_completed_late` passes, and failed with the attempt.
- `status_says_when_a_change_of_the_nodes_stops_writes_or_would_after_one_more_loss` and `a_stalled_archive_stops_the_log_from_growing_and_loses_nothing` fail without the fix of status.

**Attacked independently** on real relays. Status was right in each case, and raised no false alarm.
