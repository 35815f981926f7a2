# After a storage limit and a restore, a reaction can be listed twice

Bug: ZD4

Found by: the independent test of the fixes that followed `598afa08`.

Open: After a storage limit and a restore, a reaction can be listed twice.

- **Got.** The limit takes a message but not its later reaction. Once it is lifted, a restore lists that record twice (R101). Both `gap` lines also stay, though nothing is missing.
- **Cause.** The reaction had found its message, so it is in no page, and `Plan::add` stores it again as `Kind::Message`.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zd3_zd4_read_lists_amendments_backwards_or_twice.py`, expected to fail.
