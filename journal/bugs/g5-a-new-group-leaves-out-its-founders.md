# A new group leaves out its founder's other devices

Bug: G5

Found by: the independent test of membership at `414cbc76`.

Open: A new group leaves out its founder's other devices, so one lost phone can lock out its only admin.

**How it showed.** A new group leaves out its founder's other devices, so losing one phone locks its only admin out of it.

**Not reached.** No fix has been tried.

**Test.** [`g5_founders_other_device.py`](../../audit/bugs/membership/g5_founders_other_device.py), expected to fail.
