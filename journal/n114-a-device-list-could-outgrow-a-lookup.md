# A device list could grow too long to be fetched

Bug: N114

**How it showed.** An account that linked and revoked a phone every day for twelve years had a list of over 5 MB, and a relay refuses the Lookup of one over 4 MiB.
A member that has seen a revocation in an account [writes nothing](a25-a-captured-relay-can-revive-a-revoked-phone.md) to a new device of it until it has the list. So, by reading, that account could hold its messages for as long as the device was a member.

**Cause.** The list's allowance limited how fast it grew, and nothing limited its size.

**Fix.** Once a list has 3.75 MiB, its devices may only revoke. They cannot link, renew or set the display name. The rest is room for all their endings, and for the authority's entries.

**Cost.** It is a new rule of the protocol. A full account's devices expire at the end of their terms. With the default term, to fill one takes over eight years of changing phones daily, and such an account could already not be added by its handle.

**Test.** `a_list_that_has_grown_as_fast_as_it_may_for_years_can_be_served_and_its_devices_revoked`.
