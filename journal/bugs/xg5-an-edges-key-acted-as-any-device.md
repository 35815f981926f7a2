# An edge's key acted as any device

Bug: XG5

Found by: the independent test of the guards at `598afa08`.

**How it showed.** The holder of an edge's key passed on a Hello with Ana's certificate and no proof. He read her blocks and groups, lifted one block, made another, and posted in her name. She had never used an edge, and all of it outlasted `revoke-edge`.

**Cause.** Only the edge checked a Hello's proof, and the relay took the edge's word for every later request.

**Fix.** The relay checks each proof, over a key of its own that the edge's Challenge must carry, and then a MAC on each request. [The decision](../decisions/devices-tag-requests-through-edges.md) has the design and its costs.

**The same mistake elsewhere.** A device offers the relays whatever their list of blocks has lost. So an edge had only to show it a false list, and the device wrote that itself, with a sound MAC. Now it acts on an edge's list, but keeps it apart and does not offer it. [ZB3](zb3-an-edge-has-a-device-keep-a-request.md) is a way round that, for one kind of answer.

**What is left.** A device of 0.2.0 makes no MAC, so an edge that it is connected through can still add requests in its name, until it is updated. Nothing that it sends binds a request to its key, so a relay has nothing to check. The other ways were to keep those devices off edges, which relays that were sized for edges cannot carry, or to refuse their posts and blocks there.

**Tests.** `impostors::` in `hawser-relay`, and `an_edge_cannot_have_a_device_write_a_false_list_of_blocks`. On real programs, [the first case](../../audit/bugs/guards/xg5_an_edges_key_acts_as_any_device.py) and [a device that uses the edge](../../audit/bugs/guards/xg5_an_edge_adds_requests_for_a_device_that_uses_it.py).
