# A device list could grow too long to be fetched

Bug: N114

Found by: not recorded.

**How it showed.** An account that linked and revoked a phone every day for twelve years had a list of over 5 MB, and a relay refuses the Lookup of one over 4 MiB.
A member that has seen a revocation in an account [writes nothing](a25-a-captured-relay-can-revive-a-revoked-phone.md) to a new device of it until it has the list. So, by reading, that account could hold its messages for as long as the device was a member.

**Cause.** The list's allowance limited how fast it grew, and nothing limited its size.

**Fix.** Once a list has 3.5 MiB, its devices cannot link or set the display name. From 3.75 MiB they cannot renew either, and may only revoke. The rest is room for all their endings, and for the authority's entries.

**Cost.** It is a new rule of the protocol. A full account's devices expire at the end of their terms. With the default term, to fill one takes over eight years of changing phones daily, and such an account could already not be added by its handle.

**Test.** `a_list_that_has_grown_as_fast_as_it_may_for_years_can_be_served_and_its_devices_revoked`.

**Attacked independently.** Nobody can stop a revocation by it, and only an account's own devices and the authority can lengthen its list. But at first links and renewals stopped at the same size, and unused allowance adds up.
So a thief could fill a fifteen-year-old account's list at once, and the owner's phone could never renew again, although she had revoked his. Links now stop 256 KiB sooner
(`a_thief_who_fills_a_list_with_links_leaves_its_owner_room_to_renew_for_a_century`). After such a theft, her new phones need the authority's invitations.
A second check saw that test fail with one limit for both, and found by reading no quicker way to use up the room between the two.

**What that left.** Promise D36 says that a device in use never runs out, and in a full list it did.
In a test, the one phone that is left renews 1,272 times after links have stopped, which is as many years with the default term. More devices, or shorter terms, use that room sooner.

Two changes to the rules were built, and each made that test pass. Both were taken out again.

- **Renewals without a bound.** The test's list reached 4,700,325 bytes, and the first test above failed with one of 4,986,212, so the first bug was back. To serve only the first 4 MiB is worse: that prefix replayed as a sound list, and showed as valid a phone that had been revoked after it.
  Nor can a relay leave out renewals that later ones have superseded: with one left out, the list failed its hash chain.
- **In a full list, a device's next renewal is its last, and never ends.** The list stayed at 3,932,563 bytes, and revocation still worked. But the list then refused that device's expiry however long it went unused, so a lost phone would stay in its groups until somebody revoked it.
  A thief can nearly fill a list, and D36 also promises expiry, so this gives up a protection against lost phones to keep a device in service.

Larger limits only move the bound. While a term is finite, each renewal is an entry in an append-only list, and that list must fit in one notice, some renewal has to be refused.

**Second fix.** A device in a full list needs no renewal. An expiry was always the relays' word, and they already log when each device last replaced its last resort, which it does whenever it connects after 20 days or half its term.
So they expire it only a whole term after that, and a full list takes what it signs until then. A lost phone still expires.

**Cost.** Such a device's own list shows a term that is over. Earlier releases refuse a full list once it has an entry that was signed after its signer's term.

**Tests.** `a_device_whose_list_is_full_expires_only_after_a_whole_term_unused` and `a_device_can_still_revoke_long_after_its_list_had_room_for_a_renewal`. Neither runs a relay.
