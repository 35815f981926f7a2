# Revoking one's own devices hung every relay

Bug: H3

Found by: the independent review of `48cb672` (the sequencer; the relay's edges).

**How it showed.** One person with 64 devices in 4,096 groups revoked 62 of them, and every relay stood still for up to four minutes.
Off-boarding that person did the same.

**Cause.** Applying one revocation did three things in proportion to the account. Every node replayed the whole device list once for
each of the device's groups, to find the evidence. The leader logged a departure in all of those groups at once. And after each of those
entries it scanned all the groups of every unconfirmed revocation again.

**Fix.**

- A device's record says where the entry that ended it is, so the evidence takes constant time, and only a leader looks for it.
- A leader logs one person's departures in slices of about 180 groups, or 15 if all 64 devices have ended, as a person's devices share
  one record in each group. It begins that person's next slice only when the last has been applied, so the log never holds more than one.
  Another person's revocation waits for none of them. A new leader's review of its groups goes the same way.
- The check for confirmation keeps its place, and is sliced too.

A revocation is still confirmed only once every group has halted, and the device's connections still close at once.

**Cost.** A device that is in over 180 groups of one shard takes one more round of replication for each further 180 before all have
halted, and its revocation is confirmed that much later. Snapshots have one more field for each device, so their format changes.

**Tests.** `a_person_who_revokes_their_own_devices_hangs_no_relay` and `revoking_ones_own_devices_holds_up_no_other_group`. They
first timed real relays, and passed in that form with this fix. They now run in memory with the largest account, and bound the work of each input
and the bytes that are ahead of a bystander's message. They also check that no confirmation comes early, across a change of leader.
The new forms were checked independently, with a larger account than the old. Both fail with unbounded slices, and the first fails if a
confirmation skips open groups. They do not count the trees that are loaded for the halted groups, which the timed forms included.
