# An idle device can take minutes to find the one relay that is back

Bug: N84

Found by: a soak of the simulator with harsher faults; by whom is not recorded.

Open: After every relay has been down for minutes, a device with nothing to send can take half a minute for each address that it knows to find one that is back; nothing is lost, and writing a message hastens it.

**How it showed.** With `HAWSER_HARSH=members,replace,calloff,long` and `--small-disks`, seeds 150436038607964 and 150436038609497 failed the simulator's drain of 90 s. An idle phone knew six or seven addresses, of which one still had a relay.

**Cause.** An idle device that finds only closed ports backs off to one dial every 24 s or so, and tries its addresses in turn.

**Why it is not fixed.** Two of our own limits conflict. `dials_back_off_while_every_node_is_down` allows a device with nine addresses 30 dials in five minutes, which is what spares a cluster that comes back. The first six are brisk, so that one dead relay costs little.
That leaves over 12 s for each of the others, and so over 108 s for a round. A device cannot know which address will be the one, so some outage that ends within those five minutes takes it more than 90 s to notice. Neither limit was eased.

We later considered trying several addresses at each wake-up, as a closed port costs no relay anything. It would still break that limit. And a full relay on a full link now closes connections too, so it would multiply the load on a full cluster.

No order of the addresses helps either, as a device knows nothing of which will return. And with forty, a round in 90 s would send a relay that returns 9,000 dials a second from 800,000 devices, where it now gets 830.

**Tests.** `an_idle_device_finds_the_one_relay_that_is_back_within_ninety_seconds_after_any_outage` is expected to fail. `an_idle_device_finds_the_one_relay_that_is_back_within_a_round_of_dials_after_any_outage` checks the bound that does hold.

**Attacked independently.** The arithmetic holds: with six brisk dials, nine addresses that are each tried every 90 s need 33 dials in five minutes. The 90 s are the simulator's limit, and no document promises them to a user.
