# A replacement that was ordered in an outage could not be called off

Bug: R20

Found by: the independent review of `48cb672` (the relay's edges). Its ledger of known faults lists all or part of it too. An [earlier check of the promises](../runs/checking-the-promises-again.md) had seen one case.

**How it showed.** `replace` was interrupted while a majority was away. `call-off` said that no node was joining or leaving, and the old node
was removed ten seconds after the majority came back.

**Cause.** A node repeats an order for as long as it runs, and `call-off` looked only at the list, which did not show it yet.

**Fix.** `call-off` first has every node that answers withdraw its waiting additions and removals, and names those that do not answer. A leader may
have appended such an order already. So if the next list that the node hears of shows it as begun, the node asks for it to be undone, as `call-off` would.

That `declare-dead` was once slow to return on full disks is a separate matter: the command asked nodes that did not answer again in every round. See
`a_command_asks_a_silent_node_only_once`.

**Cost.** There is one new order. If the same change is given to another node as the very next change, it is undone once, and its command repeats it.
As with any `call-off`, it is too late if the cluster completes the change first.

**Tests.** `a_replacement_that_was_ordered_in_an_outage_can_be_called_off` and `a_withdrawn_change_that_is_recorded_all_the_same_is_undone`.

The simulator's operator withdraws waiting orders too when it calls a change off. Without that, a removal took effect after it had been called off, and the run was failed for a node that did not serve.

The simulator's changes were checked independently, by reading. Withdrawing is what the real command does, and no check was changed. The other change has the operator count one node fewer after
a death during a replacement, when it decides how many more faults make a minority. If the dead node was only on the longer list, that allows up to one fault fewer than it might, until that replacement ends.
