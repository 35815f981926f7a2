# The upgrade from 0.1.0 brings back a disappearing message that `search` had shown

Bug: B14

Found by: the independent test of upgrades at `414cbc76`.

Open: The upgrade from 0.1.0 brings back a disappearing message that `search` had shown.

**How it showed.** The upgrade brings back a disappearing message that 0.1.0 had shown by `search`, after its time.

**Not reached.** No fix has been tried.

**Test.** [`b14_disappeared_message_returns.py`](../../audit/bugs/upgrade/b14_disappeared_message_returns.py), expected to fail.
