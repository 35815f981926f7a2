# A device's flight covers a round trip

## The problem

One device sent 680 messages a second to a group of 48, on three real relays. Its relay was killed for 5 s, and it moved to another region. With 128 messages in flight
it managed under 500 a second from there, so its wait was still growing when traffic ended. A relay allows a device 1,000 requests a second, so the window was under half of
that rate times the round trip.

## Options

- **256.** Chosen. It carries 1,000 a second at a quarter of a second, and is as many as a gateway counts for one device.
- **512.** Not built. A lost flight and its blanks could then skip 1,024 keys, and readers allow 1,000. The code now asserts that bound.
- **Going home sooner** than the 30 s for which a device shuns a failed relay. Not built. It does nothing while that relay stays down.

## Measured

The longest wait for an acknowledgement after the kill, with the load generator's lateness at p99. The runs alternated, on a busy machine. 128 is the release build of 0.1.0, and 256 a debug build.

| In flight | | | |
|---|---|---|---|
| 128 | 9.2 s (36 ms) | 8.5 s (34 ms) | 8.4 s (4 ms) |
| 256 | 1.9 s (19 ms) | 1.5 s (6 ms) | 10.2 s (**2 s**) |

The generator was starved in the run of 10.2 s, which so says nothing either way. Before these, one run of each as a debug build gave 10.9 s (375 ms) and 0.9 s (3 ms).

**Cost.** Readers keep a sender's skipped keys for 1,024 generations, up from 512. A sender whose acknowledgements take longer than 256 of its messages do still falls behind.

**Test.** `a_fast_sender_posts_256_messages_before_it_waits`. The tests of a whole flight, in the client and the gateway, now use 256.

## Up to 896, for 2,000 a second

A send to the farthest region takes 270 ms, so 2,000 a second need 540 in flight, and more to catch up after a failover.

- **Letting senders skip more keys.** Not built. A hostile member could then make every reader derive several times as many.
- **Limiting the blanks instead.** Chosen. A blank replaces a ciphertext only among the first 104 in flight, so 896 and their blanks skip at most 1,000 keys. A flight starts at 256, and grows by one for each record.

`workloads/fast-sender.toml` kills, pauses and cuts off the leader. Old and new ran side by side with three seeds, on a shared machine.

| | Longest wait | Excess at p50 and p99 |
|---|---|---|
| 256 (`a34cc866`) | Over 30 s, and the backlog never cleared | 25 s, never |
| 896 | 1.27, 1.32, 1.27 s | 7 ms, 0.9 s |

**Cost.** Readers keep skipped keys for 3,584 generations. The default allowances are unchanged, as they protect slow readers: such a sender needs its operator to raise `requests_per_s` and `request_kib_per_s`.

**Tests.** `a_flight_grows_to_896_and_with_its_blanks_skips_no_more_keys_than_readers_allow` and `one_sender_keeps_up_two_thousand_a_second_from_the_farthest_region`.
