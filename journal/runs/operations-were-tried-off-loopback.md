# Orders, expiry and upgrading were tried off loopback

Lists expire only off loopback, where no cluster had yet been run. A tester who wrote none of these changes ran up to seven relays, each in its own network namespace,
as an unprivileged user and with the guide's folders and modes. It was a debug build with no load. Where a list had to expire, its lifetime was 15 s. Neither systemd nor Docker was run.

## What was tried

| Trial | Outcome |
|---|---|
| Found three nodes, add four, interrupt the wait, repeat with `--skip-wait`, drain, and remove the founders | Held. But `wait` called the joining nodes "not caught up", and now gives the true reason. `--dry-run` still does not foretell the wait. |
| A device that knows only the lost founders and the fallback address | Held. |
| Empty a node that has an old `federation.toml`, and then cut all power | Held. |
| An expired list with `declare-dead`: one of three before `resume`, and one of two during it | Held. |
| `resume` after an interrupted `add`, with the founder restored | **A second cluster:** [N210](../bugs/n210-resume-made-a-second-cluster.md). |
| `resume` from a folder that had missed a removal | [N211](../bugs/n211-resume-could-not-resume-the-true-cluster.md). |
| The test of a restored founder, on a very busy machine | **A second cluster:** [N214](../bugs/n214-a-new-clusters-image-never-expired.md). |
| A partition with no majority, for longer than the lifetime | Held: it healed with no operator, as P12 demands. |
| `call-off` from a minority, or with a majority frozen, while `move` or `replace` still runs | Held. The other command failed, and said why. |
| `call-off` interrupted in an outage, and repeated | [N212](../bugs/n212-call-off-left-a-logged-move.md). |
| An invitation and a link across a power cut | The invitation worked. The link was void, as documented, and a new one worked in the same home. Its advice was wrong. |
| Syncs of 2.5 s on one of three nodes, and the leader killed | Held. A send went through, and status named the disk. |
| A read-only archive | Held. Status and `relay --check` reported it, and it cleared by itself. |
| Upgrade from 0.1.0 with a drained node, 14 kills of all relays, 12 of a device, and a full disk on each | Nothing was lost. `relay --check` said nothing of the full disk, and now warns. The guide lacked the step for `learned`. |
| A device and relays of different releases, both ways round | Nothing was lost, but see [N213](../bugs/n213-a-queued-message-was-called-unknown-in-an-upgrade.md). |

A wrong guess was that `status` would bring the folder into line with restored nodes, and so destroy `resume`'s evidence. It takes nothing away on the word of a node that is not ready.

## The promises and tests that had changed

| Change | Verdict |
|---|---|
| D3, "within a day" | Weaker, and just what [expiry](../decisions/old-lists-expire.md) needs. |
| D21, and N200's expected failure deleted | Weaker, and just what [draining as advice](../decisions/draining-is-advice.md) needs. |
| D83 | Stricter. |
| D103, and the verdict of `reversals.py called_off` | **Weaker without need.** Both are restored. The script still leaves the command running until a majority is back, which the rule does need. |
| Three deleted tests of withdrawing a move, a drain or a drain's end that a leader had | **Their replacement was less strict,** as no leader has its orders. N212's tests cover that again. |
| The deleted test that a repeated change is confirmed once | Its mechanism is gone. `an_order_that_changes_nothing_cancels_its_opposite_on_a_cut_off_node_and_is_recorded_once` still bounds the versions. |
| `a_withdrawn_change_that_is_recorded_all_the_same_is_undone`, `a_replacement_that_was_ordered_in_an_outage_can_be_called_off` | The same outcome, from a command that keeps running. The second now checks the exit code too. |
| `an_addition_that_waited_on_a_cut_off_node_does_not_undo_a_later_move` | As strict. It demands one exact state, which is the rule's. |
| `phones_move_to_drained_or_leaving_nodes_while_the_last_active_one_is_down` | As strict on where phones are. It no longer forbids their dialling every second, which is that rule's stated cost. |
| The expected failures of M9, N68, N161 and N196 that became plain tests | As strict, or stricter. N161's tells the sequencer of the cold start, and a test on real relays covers that link. |
| R3's expected failure, given a lifetime | Sound for lists that expire. But the old scene still forks, so **R3 was closed too early.** It is an expected failure and a known issue again. |

What remains of M9, N161 and N166 each had an expected failure and a known issue.
