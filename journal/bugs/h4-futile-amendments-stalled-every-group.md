# Futile amendments stalled every group

Bug: H4

Found by: the independent review of `48cb672` (the sequencer).

**How it showed.** Eight devices of one account with a long device list kept revoking an id that the list lacks, and a bystander's
message took 14 s. A Register of a used grant, and a revoked phone's Hello with an invented sponsor, entered the log without limit too.

**Cause.** A leader that may have been deposed cannot refuse such a request for good, so it logged it, and nothing metered that. Every
node replayed the account's list for each entry, and the leader also for each request that it refused.

**Fix.** All of this is in `list_gate.rs`.

- An entry that the leader's copy of the list refuses draws on a token bucket of that account's: 32 at once, and then one a second.
  Beyond that it is answered `UNAVAILABLE`.
- The copy lacks what is in flight, so it would accept any number of rivals to one entry. Beyond 16 in flight, or a second revocation of
  the same device, they draw on the bucket too. The first valid revocation of a device is always free, so a thief cannot block it.
- A repeated Register, and a grant for a handle that is taken, are never logged.
- The leader keeps the 64 longest lists that it has lately judged against replayed, so that a refusal costs no replay.

Checking an Amendment's signature now counts against its person's ration of the workers. Each device may always have one checked, so that
a thief cannot take the owner's place there either. A device's Registers count too. The Hellos of an account's unenrolled devices have a ration
of their own, since a revoked phone can make any number of those, and must not use up its owner's.

Claims were logged without limit in the same way. A person now gets 500 a second in each shard, after a burst that can fill the largest group.

**Cost.** During such a flood, that account's other invalid requests are told to retry instead of being told what is wrong with them. The
cache holds up to about 16 MB for each shard that a node leads.

**Tests.** `requests_that_can_change_no_device_list_do_not_enter_the_log_without_limit`, `futile_amendments_hold_up_no_other_group`,
`one_persons_claims_enter_the_log_at_a_bounded_rate_whatever_their_devices`, `registers_from_a_device_take_only_a_share_of_the_workers`,
`hellos_of_one_accounts_unknown_devices_take_only_a_share_of_the_workers`, `rivals_to_an_entry_in_flight_do_not_enter_the_log_without_limit` and
`a_thiefs_amendments_take_only_a_share_of_the_workers_and_not_the_owners_place`. The second first timed real relays, and passed in that
form with this fix. It now runs in memory, and counts the entries that are logged and replayed.
The new form was checked independently. It fails without the token bucket, and without the cache.
