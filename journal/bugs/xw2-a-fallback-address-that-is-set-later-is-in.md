# A fallback address that is set later is in no clerk's invitations

Bug: XW2

Found by: the independent trial of a pilot at `598afa08`. What follows is of that commit.

Open: A fallback address that is set later is in no clerk's invitations.

- **Harm:** broken promise. Devices and recovery codes are stranded. **Takes:** plain use, and then replacing the first relays.
- **Steps:** `init` with no fallback. The clerk enrols. Put `fallback_address` in `federation.toml`, as the guide allows, copy it to the nodes and restart them. The operator then invites bob, and the clerk invites ana and makes her a recovery code. Replace the three relays while those phones are away.
- **Expected:** all three dial the fallback. **Got:** bob does. Ana and her recovery code exit with 5, trying only the old addresses. Nothing warns anybody beforehand. A clerk invites nearly everyone.
- With the address set before the clerk enrols, all of them find it. `HAWSER_RELAY` is the way out on the command line.
- **Runs:** 3 of 3.
- **Promise:** D122, and docs/operations.md:111.
- **Cause:** `crates/client/src/native/clerk.rs:34` copies the federation that the clerk's own device has. A device learns the address only from its own invitation. By the same reading, a changed address is missed too, and so is a link.
- **Rule:** relays tell devices the fallback address, with the list of relays.

**Fix.** None has been tried.

**Test.** `audit/bugs/pilot/xw2_a_clerks_invitations_lack_the_fallback_address.py`, expected to fail.
