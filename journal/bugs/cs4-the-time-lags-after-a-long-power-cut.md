# The time lags after a long power cut

Bug: CS4

Found by: [the independent test of cold starts](../runs/trying-to-break-cold-starts.md).

**How it shows.** Three real relays were off for 9.6 hours. Sends, new invitations, additions, key changes and disappearing messages then worked. But messages were shown as 9.6 hours old, an invitation of two seconds enrolled after four, and a new link was refused as `HELD`.
`admin status` warned of it, and `resume` ended all three.

**Cause.** The cluster [follows no leap of over two hours](../decisions/a-leap-waits-for-the-operator.md) unasked. A link is dated by the cluster's time, and the hold by the clocks.

**Fix.** Until the operator has answered for a cold start, a node follows a leap of under a day once a device's clock agrees with most nodes' to five minutes, and tells its peers. A device that lies can only confirm what those clocks show.
Following the clocks alone was rejected: relays that boot on local time would put the logs ahead for good, and expire history early. Links [no longer wait by their dates](cs3-images-whose-clocks-went-back.md).

**Test.** `after_a_long_power_cut_the_time_catches_up_once_a_device_bears_out_the_clocks`.
