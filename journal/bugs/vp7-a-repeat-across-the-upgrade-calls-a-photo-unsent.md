# A repeat across the upgrade called a saved photo unsent

Bug: VP7

Found by: the independent test of the fixes to people's messages.

**How it showed.** If 0.2.0 had sent a photo with a location by `attach --once`, repeating that after the upgrade said that it was not sent.

**Cause.** Since [YF1](yf1-a-photo-kept-its-location.md)'s fix the repeat was compared without its location, and the first had been stored with it.

**Fix.** A stored message is the same if it describes the file as it was given, or as it would be sent.

**Cost.** A file is held twice while it is queued, so up to 25 MiB more.

**Test.** `audit/bugs/device/vp5_vp6_vp7_attach_changes_files_or_keeps_a_location.py`.
