# After a storage limit and a restore, a reaction can be listed twice

Bug: ZD4

Found by: the independent test of the fixes that followed `598afa08`.

**How it showed.** After a storage limit and a restore, a reaction can be listed twice.

- **Got.** The limit takes a message but not its later reaction. Once it is lifted, a restore lists that record twice (R101). Both `gap` lines also stay, though nothing is missing.
- **Cause.** The reaction had found its message, so it is in no page, and `Plan::add` stores it again as `Kind::Message`.

**Fix.** When the limit takes a message, the reactions that outlast that step go into the ledger, as those do that never found their message. A parcel then applies them with no second entry. Noting every reaction would have let the ledger, which the limit does not count, grow with all that was ever trimmed.
The `gap` lines stay, as no device can know that a backup had all that the limit took.

**Test.** The scene `a_reaction_that_outlasts_its_message_is_listed_once`, and `audit/bugs/device/zd3_zd4_read_lists_amendments_backwards_or_twice.py`.
