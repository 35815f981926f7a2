# An edge could pass for a relay, by spelling its name otherwise

Bug: EG4

Found by: reading the fixes of [EG1](eg1-a-second-challenge-could-bear-any-name.md) and [EG2](eg2-a-lying-edge-could-keep-its-devices.md).

**How it shows.** A captured edge may add its own address to a device's last resorts. When the device dials that, the edge signs its Challenge as `e1.EDGE.invalid` or `e1.edge.invalid.`, and is taken for a relay.
It can then replace the device's list of relays, and no limit on the stay applies. So it keeps the device after being revoked, and can withhold its messages. No release had this.

**Cause.** The device refused an edge's name by comparing bytes. The driver checks that name against the certificate as DNS does, in any case and with or without a final dot.

**Fix.** The device compares as DNS does.

**Test.** `an_edge_at_a_relays_address_is_sent_no_hello`, on the device's core. That the driver accepts those spellings was read, and not tried.

**Read, and found sound.**

- A second Challenge on a dial that is standing by closes that dial, and a standby is answered in the same call that ends its wait. So no unchecked name is signed.
- A list of relays is ignored between an edge's second Challenge and its Ready, and the limit on the stay runs on meanwhile.
- An edge that a device dials as a last resort can refer it back to itself, for a new stay. That needs every relay to be out of reach each time.
