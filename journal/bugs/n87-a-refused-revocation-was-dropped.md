# A queued revocation that a relay refused was dropped, and nobody was told

Bug: N87

Found by: not recorded.

**How it showed.** Ana queued the revocation of a stolen phone, and the app was closed. At its next start a lying relay refused the revocation. Her next message was encrypted to the stolen phone, which read it.

**Cause.** A refusal ended the revocation, and with it the hold on messages. Only a caller that was still waiting heard of that.

**Fix.** No honest relay refuses a valid device the revocation of another in the same list. So while its own list shows the target as valid, a device treats every refusal as "not now". It asks again, and holds its messages to that phone's groups.
The revocation of any other id still fails.

**Cost.** Against a relay that keeps refusing, `hawser devices revoke` exits with 4 and not 3, and those messages wait.

**Test.** `a_queued_revocation_is_not_given_up_with_nobody_there_to_be_told`.

**Attacked independently.** By reading, no honest refusal lasts. A revocation has no allowance, an asker that has ended loses its connection, and one that signed over a lost list is given the new one. But a relay could first change the list, which is [N112](n112-a-relay-could-still-end-a-revocation.md).
