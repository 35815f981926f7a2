# A queue in many groups is uploaded over and over

Bug: XL7

Found by: the independent test of limits at `598afa08`. What follows is of that commit.

`xl7_a_queue_in_many_groups_is_uploaded_over_and_over.py`. **Minor. Plain use, as by a bot.**

- **Steps.** A device queues 100 kB messages in 500 groups while offline, and connects to a single relay with one gateway thread.
- **Expected.** It is slowed to its rate.
- **Got.** It is refused and dismissed again and again. 100 MB cost 13 and 18 times that in traffic, with 22 and 34 dismissals. 200 MB cost 8 GB, with 159. Nothing was lost.
  The same bytes in 10 groups cost 1.7 and 1.9 times, with no dismissal. Three relays of two gateways each had 6 dismissals for 200 MB.
- **Runs.** 3 of 3. The control passed 2 of 2.
- **Promise.** P17; ARCHITECTURE.md: "Nothing that a node does when it is late may add to the load".
- **Cause (read).** The flight is 512 KiB for each group (`device/src/group/send/outbox.rs:35`), but the rate is for the device. Refused bytes count as noise, which ends the connection (`relay/src/gateway/requests.rs:181`).
- **Rule.** One flight, and one pause after `OVERLOADED`, for all of a device's groups, kept across connections.

**Fix.** All of a device's groups share [one window](../../crates/device/src/context/flights.rs) of 2 MiB, at which they take turns. A refused message keeps its room until it is repeated, so no pause for the whole device was needed.
Such a pause would have let one group's limit hold up the others. A group with nothing in flight may always send a message of up to 4 KiB.

**Cost.** A device that writes in many groups sends at most 2 MiB, or 2,048 messages, in a round trip, besides those. A relay's default limits are below that.

**Tests.** `a_queue_in_many_groups_goes_at_the_devices_rate_and_holds_up_no_short_message`, and `audit/bugs/signal/xl7_a_queue_in_many_groups_is_uploaded_over_and_over.py`.
