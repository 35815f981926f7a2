# An addition by id is refused after a removal and an addition

Bug: DC1

Found by: the independent test of the fixes at `c8a84c5a`.

Open: If you were removed and added again unawares, `add` by a group's id can be refused once.

**How it showed.** At 80 and 200 ms, `add ID` exited with 3, and said that the device was out of the group. By name, and on loopback, it held.

**Cause,** by reading. JB2's fix replaced the command line's retry, and `Intents::carry` does not keep this addition. Why not was not traced.

**Not reached.** No fix has been tried.

**Test.** [`dc1_an_addition_by_id_is_still_refused.py`](../../audit/bugs/carrying/dc1_an_addition_by_id_is_still_refused.py), expected to fail.
