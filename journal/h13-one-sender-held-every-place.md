# One sender could hold every connection, or keep out every large commit

Bug: H13

## How it showed, and why

1. A greeted device sent the header of an oversized frame, again and again. Each refused connection lingered for 20 s and counted against neither its device nor
   its address, so one device held all of a relay's connections.
2. One person's devices held many small unfinished frames. When their memory ran out the relay dropped the largest frame, which was always somebody else's commit.
3. Thirty-four silent connections to the administrative port locked the operator out, as a caller for whom there was no place was hung up on.
4. Fifteen addresses, each taking half of what the others had left, filled the room for connections that are not yet greeted.

## The fix

1. A device may have as many closing connections as open ones. Beyond that, its oldest is closed at once.
2. The frame that is dropped is the largest of the person who holds most, or for strangers of the address that does.
3. A caller that has not finished its request makes way: one from the address that has most, a silent one first, and the oldest.
4. An address with fewer than eight places takes the oldest of the address that has most. An address that has more takes none, so a flood cannot do this to a
   port whose phones all come back together, unless it has thousands of addresses.

## The cost

A device with more than eight refusals unread loses the oldest. A flood from the operator's own address that sends a byte on each connection can still make
the operator's connection give way, so the guide's advice to guard that port with a firewall stands.

## Tests

`one_device_cannot_hold_every_connection_of_a_relay` and `one_persons_unfinished_frames_do_not_keep_out_a_large_commit` now turn a gateway's thread by hand, on real
sockets with the clock stopped, where they slept beside a relay. The others are `connections_that_never_finish_a_request_do_not_lock_the_operator_out`,
`a_few_addresses_that_fill_the_room_do_not_keep_out_a_new_one` and `a_connection_that_has_lost_its_place_is_closed`.

The first two in their timed forms, now ignored benchmarks in `hostile/floods.rs`, passed after the fix.
So did `ports.py`: the operator was answered ten times of ten, and a new address got a place.

The two replaced tests were checked independently. Each makes the original attack on one gateway thread, and fails when its own part of the fix is taken out.
`a_flood_from_the_operators_own_address_does_not_displace_the_operator` is an expected failure: until a handshake is over, nothing tells the operator's connection from the flood's.

Open: A flood of the administrative port from the operator's own address, or through the same NAT, can make the operator's commands fail for as long as it lasts.
