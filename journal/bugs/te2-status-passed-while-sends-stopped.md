# `status` exited with 0 while no device could send

Bug: TE2

Found by: an independent test of the fixes after `414cbc76`, as a lead.

**How it showed.** Two of three real relays were declared dead with `--accept-loss`, from a folder without the authority's key. Two days later `send` exited with 4. `hawser admin status` warned, but said that writes "will stop if one more node is lost", and exited with 0.

**Cause.** A sender [asks a majority once a day](../decisions/senders-recheck-members-daily.md), and [a minority cannot lower that number](../decisions/the-nodes-count-themselves.md), as captured nodes would do just that. `status` did not count this among the things that stop writes.

**Fix.** It says that writes have stopped, and exits with 9, from the moment that the logged count wants more nodes than there are. Messages still wait on their devices until `resume` is run with the authority's key, and then go.
After a restore from before the cluster doubled, only devices say that there were more nodes. Any member could make that up, so it stays a warning.

**Test.** `status_fails_until_the_authority_has_counted_the_survivors_of_a_lost_majority` fails without the fix.
