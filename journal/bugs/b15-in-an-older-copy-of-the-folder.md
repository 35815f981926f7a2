# In an older copy of the folder, `certify` omits the push key

Bug: B15, S17

Found by: the independent test of upgrades at `414cbc76`.

Open: In an older copy of the folder, `certify` omits the push key, and `enable-push` makes a second.

**How it showed.** In a second copy of the folder, `certify` leaves out push.key and `enable-push` makes another, both without a word.

**Not reached.** No fix has been tried.

**Test.** [`s17_a_second_push_key.py`](../../audit/bugs/operator/s17_a_second_push_key.py) and [`b15_second_push_key.py`](../../audit/bugs/upgrade/b15_second_push_key.py), expected to fail.
