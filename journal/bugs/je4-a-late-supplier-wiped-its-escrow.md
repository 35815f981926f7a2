# Members who returned after 30 days could not supply delayed messages

Bug: JE4

Found by: the independent check of the record at `8c198bde`.

**How it showed.** A commit was spoilt for one member, who rejoined and asked. The two others returned on day 33, where 60 are promised, and she got neither delayed message.

**Cause.** A member that skipped expired records wiped its escrow, as those records might have shown that she had entered the epochs after all.

**First fix.** It kept the masks, which serve only somebody who has the epoch before, and dropped the seals. Its own rejoin then seals afresh, so that it can still supply all that it sends.
But a spoilt Welcome's epoch needs a seal, and so does one in which the supplier itself joined or first changed its key. A seal opens with a leaf key that is still on the phone, and once that phone's messages
have expired, a victim and a thief show the supplier the same commits and the same request.

**Fix.** Nobody is owed anything until it rejoins or is reseated, and that commit is kept for two years. The leader now writes into its record the epoch after each such device's last message, which the gate knows.
A supplier that has skipped records keeps its seals, and at that commit drops those which the unseen messages would have made needless ([`skipped.rs`](../../crates/device/src/group/recovery/escrow/skipped.rs)).
If the record does not say, as in an earlier release's log, it drops all of that device's.

That also closed a leak. Seals were dropped only if a commit was among the expired records. If none was, the thief of a phone got an epoch in which it had written.

**Rejected.** Saving that epoch in the seat, for suppliers to ask about, needed a new format for snapshots, a new request, and a value for each rejoin.
Heeding the word always would let a captured leader deny a victim its messages where the supplier had seen everything.

**Cost.** Such a supplier keeps masks and seals that the expired messages might have let it drop, within the same 60 days. A reseat's record grows by a few bytes for each member.
It [trusts the relay's word](../../SECURITY.md#delayed-messages-and-forward-secrecy), as it already trusts the relay to hide no message.

**Tests.** `a_member_that_returns_after_thirty_days_still_supplies_a_spoilt_commits_epoch`, `a_member_that_returns_after_thirty_days_still_supplies_a_spoilt_welcomes_epoch`, and the thieves in
[`late_suppliers.rs`](../../crates/device/tests/core/escrow/late_suppliers.rs).

## What is left

Whether a message says that its sender is still waiting is encrypted. So a victim that asked and was then cut off again looks like the thief of an old copy of a phone that had said it was done.
A supplier that has missed those messages gives neither the seals of the first gap. That is listed with [X3](x3-a-poisoned-epoch-cannot-be-read.md#what-is-left),
and `a_late_supplier_gives_the_first_gap_of_a_victim_that_was_cut_off_again` is expected to fail.
