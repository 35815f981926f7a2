# Setting the retention that was already set did not cancel a shortening

Bug: N157
Found by: an independent tester of the fix of N142

**How it showed.** On real relays, one node's links stalled. The operator ran `retention 2 --accept-loss` through that node, interrupted it, and ran `retention 30` through the others, which succeeded.
When the links resumed the period became 2 days, and six days later an acknowledged message was gone. A node that had just been cut off could also confirm a period that the others had changed since.

**Cause.** As in [N142](n142-an-order-that-changed-nothing-cancelled-nothing.md), a command that changed nothing logged nothing. The next serial stayed free for the statement that was still on its way.

**Fix.** The command always signs a statement with the next serial, and waits until every shard has saved it. If the other statement takes that serial first, the command fails and says so.
A repeat keeps the time at which a waiting shortening takes effect. Its floor is the horizon at the time of signing, which moves no later horizon, and makes it differ from an earlier repeat's statement.

**Cost.** A repeat needs a majority, and takes one entry in each shard's log. Of two identical commands at once, one may fail and ask the operator to look again. No format has changed.

**Tests.** `a_command_that_changes_no_period_cancels_a_shortening_that_is_on_its_way` ends with 2 days without the fix. `a_repeat_takes_a_serial_and_changes_nothing_else` checks the statement.
On real relays, a repeat through a node that had just been cut off succeeded at once without the fix. With it, the command failed after its 30 seconds.

**Attacked independently** on real relays. That found [N186](n186-a-retention-serial-was-signed-twice.md), which the fix had made likelier.
