# On a thin link, `read` never gets past one long message

Bug: V5

Found by: the independent test of devices at `414cbc76`.

Open: On a thin link, `read` never gets past one long message.

**How it showed.** On a thin link `read` and `status` give up in the middle of a frame, every time, so the device never catches up.

**Not reached.** No fix has been tried.

**Test.** [`v5_read_never_gets_past_one_frame.py`](../../audit/bugs/device/v5_read_never_gets_past_one_frame.py), expected to fail.
