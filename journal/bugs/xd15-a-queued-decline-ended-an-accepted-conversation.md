# A queued decline ended a conversation that had been accepted since

Bug: XD15

Found by: the independent test of a person's devices at `598afa08`.

**How it showed.** She declined a stranger's conversation on her laptop, offline, and then wrote there on her phone. It ended when the laptop connected.

**Cause.** A decline named all her devices in any direct conversation. Only in other groups did it look at her answers first.

**Fix.** A request's decline yields to an acceptance in every kind of group, and the device that yielded can be added again.

**Test.** `a_queued_decline_yields_to_an_acceptance_and_the_device_can_be_added_again`.
