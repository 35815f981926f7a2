# A suspended person who had tried a change could neither send nor leave

Bug: SA5

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** After `add`, `rename` or `devices link`, her `send` and `leave` exited with 4, and none named the suspension.

**Cause.** A suspension is a "not now", so the change stayed queued, and all behind it waited.

**Fix.** [Nothing that ends access, or reads, waits for hours](../decisions/leaving-and-reading-are-never-put-off.md). The change stays queued, the group is shown as held up by the suspension, and messages and a leave go past. Refusing the change was rejected: an Addition that has been signed can be taken back only by a commit, so a captured relay could have used it after the user had been told no.

**Cost.** Somebody whose addition was waiting does not get the messages that went past it.

**Test.** `a_suspended_person_sends_and_leaves_although_a_change_of_hers_is_waiting`.
