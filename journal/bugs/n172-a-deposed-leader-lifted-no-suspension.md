# A deposed leader said that a suspension was lifted

Bug: N172

Found by: a search of `hawser admin suspend` for the mistake of [N142](n142-an-order-that-changed-nothing-cancelled-nothing.md).

**How it showed.** In the simulator, a leader was cut off, and its successor saved a suspension. Asked to lift it, the old leader answered that this was saved, on which `suspend --for 0s` reports success.
The person stayed suspended. It was not tried on real relays, where the command would have to reach the old leader before that steps down.

**Cause.** An order that changes nothing is not logged. The leader [waits for its own orders in flight](n127-a-suspension-in-flight-was-not-lifted.md), and then answered from its own copy, without knowing that it still led.

**Fix.** A node says that the order is saved only while it holds the shard's lease, and a new leader logs no suspension until its predecessors' leases have ended.

**Cost.** An order that comes within about half a second of an election waits for the rest of that time, as a removal does, and the shard's later entries wait behind it.
A leader whose heartbeats take over half a second to be answered confirms no order, although it saves it. The lease rests on clocks, with the limit that [A24](a24-a-deposed-leader-writes-old-epoch-messages.md) describes.

**Test.** `a_deposed_leader_does_not_say_that_a_suspension_is_lifted` fails without the fix in all 24 of its cases.

**Attacked independently** on real relays. No false confirmation was seen, though those runs may not have reached the window.
