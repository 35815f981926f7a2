# A suspension that was not saved yet was not lifted

Bug: N127

Found by: not recorded.

**How it showed.** A leader had proposed a suspension and not yet committed it, as when `hawser admin suspend` gives up waiting. An order to lift it was answered as done, and the suspension then took effect.

**Cause.** The leader compared the order only with the state that it had applied.

**Fix.** It compares it with the tip of its log too, and does not answer that it is saved while any such order in the shard is unapplied.

**Cost.** None.

**Test.** `a_suspension_that_is_not_saved_yet_is_lifted_too` fails without the fix.

**Independent check.** The first fix compared only the two ends of the log. With a suspension and its lifting both uncommitted they agree, so the command's second try was answered as done, though the next leader might have had the suspension alone.
`a_suspension_is_not_said_to_be_lifted_while_both_orders_are_unsaved` fails without the second half of the fix.

A second check saw that test fail without the second half, and found nothing more by reading.
