# The time lags after a long power cut

Bug: CS4

Found by: [the independent test of cold starts](../runs/trying-to-break-cold-starts.md).

Open: After a power cut of over two hours that ends by itself, messages are dated that much too early, invitations expire that much too late, and new links are refused, until the operator runs `hawser admin resume`; nothing is lost.

**How it shows.** Three real relays were off for 9.6 hours. Sends, new invitations, additions, key changes and disappearing messages then worked. But messages were shown as 9.6 hours old, an invitation of two seconds enrolled after four, and a new link was refused as `HELD`.
`admin status` warned of it, and `resume` ended all three.

**Cause.** The cluster [follows no leap of over two hours](../decisions/a-leap-waits-for-the-operator.md) unasked. A link is dated by the cluster's time, and the hold by the clocks.

**Not reached.** An unaided start could follow the clocks, as all are then within a day of the list. But clocks that boot on local time would then put the logs ahead for good, and expire history up to a day early. [`hawser start`](cs1-hawser-start-lagged-after-a-night.md) has an operator at hand, and is mended.
