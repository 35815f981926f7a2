# Status offered to declare dead a node that had only been left on 0.1.0

Bug: N551

Found by: following the steps of the upgrade with one node's program forgotten.

**How it showed.** The cold start waited for that node. `hawser admin status` showed it as running, gave no cause, and printed the command to declare it dead.

**Cause.** Only the relays' logs named the refused version.

**Fix.** Status warns of each node that runs 0.1.0 beside a later release. `admin add` likewise refuses a node that is too old for the cluster version, which would stay joining for ever.

**Tests.** `audit/promises/upgrade_steps.py`, and `relays_are_upgraded_in_turn_and_can_be_rolled_back_until_the_upgrade_is_finished`.
