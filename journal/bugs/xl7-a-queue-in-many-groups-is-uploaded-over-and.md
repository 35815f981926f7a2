# A queue in many groups is uploaded over and over

Bug: XL7

Found by: the independent test of limits at `598afa08`. What follows is of that commit.

Open: A queue in many groups is uploaded over and over.

`xl7_a_queue_in_many_groups_is_uploaded_over_and_over.py`. **Minor. Plain use, as by a bot.**

- **Steps.** A device queues 100 kB messages in 500 groups while offline, and connects to a single relay with one gateway thread.
- **Expected.** It is slowed to its rate.
- **Got.** It is refused and dismissed again and again. 100 MB cost 13 and 18 times that in traffic, with 22 and 34 dismissals. 200 MB cost 8 GB, with 159. Nothing was lost.
  The same bytes in 10 groups cost 1.7 and 1.9 times, with no dismissal. Three relays of two gateways each had 6 dismissals for 200 MB.
- **Runs.** 3 of 3. The control passed 2 of 2.
- **Promise.** P17; ARCHITECTURE.md: "Nothing that a node does when it is late may add to the load".
- **Cause (read).** The flight is 512 KiB for each group (`device/src/group/send/outbox.rs:35`), but the rate is for the device. Refused bytes count as noise, which ends the connection (`relay/src/gateway/requests.rs:181`).
- **Rule.** One flight, and one pause after `OVERLOADED`, for all of a device's groups, kept across connections.

**Fix.** None has been tried.

**Test.** `audit/bugs/signal/xl7_a_queue_in_many_groups_is_uploaded_over_and_over.py`, expected to fail.
