# Some statements of the operator's guides were untrue

Bug: SE8

Found by: the independent test of the operator's tools at `8c198bde`.

| How it showed | Cause | Fix |
|---|---|---|
| `offboard` refused a second successor if the first was in all her groups. | Each had to be in a group that no earlier one was in. | Each must be in some group that needs a successor. |
| `admin --timeout 2s revoke` waited 30 s, and exited with 1. | The commands on accounts, clerks, groups and retention had only their own limit. | They also end at `--timeout`, with 5. |
| A rebuild was said to take 11 hours, and rot to lie unseen for five and a half days. | The figures were not updated with `hawser size`. | They are 23 hours, and ten and a half days. |
| The changelog named an earlier sequencer format, and `resume --help` spoke of outages of over a day. | Likewise. | Both are corrected. |

The same test saw [FE2](fe2-no-alert-said-that-resume-was-awaited.md).

**Tests.** `a_second_successor_may_be_in_the_same_groups_as_the_first`, `the_commands_on_accounts_give_up_at_the_operators_timeout`.
