# `attach` gives up on a file that another process is uploading

Bug: V21

Found by: the independent test of devices at `414cbc76`.

Open: `attach` gives up on a file that another process is uploading.

**How it showed.** `attach` gives up on a file that is making progress, if another command has taken the device.

**Not reached.** No fix has been tried.

**Test.** [`v21_progress_in_another_process_is_unseen.py`](../../audit/bugs/device/v21_progress_in_another_process_is_unseen.py), expected to fail.
