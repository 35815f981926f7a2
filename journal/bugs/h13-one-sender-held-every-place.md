# One sender could hold every connection, or keep out every large commit

Bug: H13

Found by: the independent review of `48cb672` (the relay's edges).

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
5. A flood from the operator's own address could still make the operator's connection give way, as nothing told the two apart before the handshake was over. The operator's commands now begin
   with a [pass](../../crates/relay/src/admin/pass.rs): the operator's certificate, in the clear, of which no relay has a copy. Callers with a pass have 16 places of their own. A command dials again, up to
   16 times, if the relay hangs up before the handshake is over, as it may if the pass has not arrived.

## The cost

A device with more than eight refusals unread loses the oldest. The administrative protocol has changed, so an older relay does not answer a newer command.
The pass grants only a place. Somebody who can read the operator's traffic can copy it, and then flood the port as before, so guard that port with a firewall all the same.

## Tests

`one_device_cannot_hold_every_connection_of_a_relay` and `one_persons_unfinished_frames_do_not_keep_out_a_large_commit` now turn a gateway's thread by hand, on real
sockets with the clock stopped, where they slept beside a relay. The others are `connections_that_never_finish_a_request_do_not_lock_the_operator_out`,
`a_few_addresses_that_fill_the_room_do_not_keep_out_a_new_one` and `a_connection_that_has_lost_its_place_is_closed`.

The first two in their timed forms, now ignored benchmarks in `hostile/floods.rs`, passed after the fix.
So did `ports.py`: the operator was answered ten times of ten, and a new address got a place.

The two replaced tests were checked independently. Each makes the original attack on one gateway thread, and fails when its own part of the fix is taken out.
`a_flood_from_the_operators_own_address_does_not_displace_the_operator` shows the fifth part. Its operator now shows the pass. Without one, that caller did exactly what the flood's did,
so no rule could have preferred it. That was checked independently, and it fails without the reserved places. It tells the places that a pass was shown, so
`a_real_operator_shows_a_pass_that_only_its_own_federation_takes` checks that what an operator really sends is recognised.

On a real relay, under about 1,900 connections a second from the operator's address that each sent a byte, 20 commands of 20 were answered. A script that took 200 ms over its request and did not
dial again was answered once in ten without the pass, and five times in ten with it.
