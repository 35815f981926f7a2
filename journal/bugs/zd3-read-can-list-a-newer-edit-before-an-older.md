# `read` can list a newer edit before an older one

Bug: ZD3

Found by: the independent test of the fixes that followed `598afa08`.

Open: `read` can list a newer edit before an older one.

- **Got.** For an imported message, an edit from a hole goes below the floor, ahead of one that the device read itself. `read --all` ends with the outdated words. `search` and `export` are right.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zd3_zd4_read_lists_amendments_backwards_or_twice.py`, expected to fail.
