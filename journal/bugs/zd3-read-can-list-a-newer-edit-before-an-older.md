# `read` can list a newer edit before an older one

Bug: ZD3

Found by: the independent test of the fixes that followed `598afa08`.

**How it showed.** `read` can list a newer edit before an older one.

- **Got.** For an imported message, an edit from a hole goes below the floor, ahead of one that the device read itself. `read --all` ends with the outdated words. `search` and `export` are right.

**Fix.** An imported edit or reaction is appended if the one that it replaces may be among the device's own entries, whoever read the message itself. One that the device has yet to reach still goes below the floor, where its own reading takes over.

**Test.** The scene `an_amendment_is_listed_after_the_one_that_it_replaces`, and `audit/bugs/device/zd3_zd4_read_lists_amendments_backwards_or_twice.py`.
