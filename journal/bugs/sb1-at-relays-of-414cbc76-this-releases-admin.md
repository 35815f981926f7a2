# At relays of `414cbc76`, this release's `admin remove` returns before history is safe

Bug: SB1

Found by: the independent test of upgrades and restores at `9c3e7339`.

Open: At relays of `414cbc76`, this release's `admin remove` returns before history is safe.

**How it showed.** Step 1 of the upgrade, with the operator's new program. Its `remove` does not wait for history at relays of 414cbc76.

**Not reached.** No fix has been tried.

**Test.** [`sb1_a_new_remove_at_old_relays.py`](../../audit/bugs/releases/sb1_a_new_remove_at_old_relays.py), expected to fail.
