# Members who returned after 30 days could not supply delayed messages

Bug: JE4

Found by: the independent check of the record at `8c198bde`.

Open: Messages that a faulty Welcome has delayed, and rarely a faulty key change, can be lost if every member who could read them stays away for over 30 days.

**How it showed.** A commit was spoilt for one member, who rejoined and asked. The two others returned on day 33, where 60 are promised, and she got neither delayed message.

**Cause.** A member that skipped expired records wiped its escrow, as those records might have shown that she had entered the epochs after all.

**Fix.** It keeps the masks, which serve only somebody who has the epoch before, and drops only the seals. Its own rejoin then seals afresh, so that it can still supply all that it sends.

**Cost.** Such a member keeps masks that the expired messages might have let it drop, within the same 60 days. Every rejoin now seals to every leaf, where most did.

**Proof** for what is left. A spoilt Welcome's epoch needs a seal, and so does one in which the supplier itself joined or first changed its key. A seal opens with a leaf key that is still on the phone.
Take a victim, and the thief of a phone that read those epochs and wrote in them. Once the phone's messages have expired, both show the supplier the same commits and the same request. To answer the first is to give the second past epochs, which SECURITY.md forbids.
Relays could keep each member's last message beyond retention, which would tell them apart. That was not built.

**Tests.** `a_member_that_returns_after_thirty_days_still_supplies_a_spoilt_commits_epoch`. `a_member_that_returns_after_thirty_days_still_supplies_a_spoilt_welcomes_epoch` is expected to fail.
