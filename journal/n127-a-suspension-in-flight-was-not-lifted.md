# A suspension that was not saved yet was not lifted

Bug: N127

**How it showed.** A leader had proposed a suspension and not yet committed it, as when `hawser admin suspend` gives up waiting. An order to lift it was answered as done, and the suspension then took effect.

**Cause.** The leader compared the order only with the state that it had applied.

**Fix.** It compares it with the tip of its log too.

**Cost.** None.

**Test.** `a_suspension_that_is_not_saved_yet_is_lifted_too` fails without the fix.
