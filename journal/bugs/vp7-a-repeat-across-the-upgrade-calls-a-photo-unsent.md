# A repeat across the upgrade calls a saved photo unsent

Bug: VP7

Found by: the independent test of the fixes to people's messages.

Open: If 0.2.0 sent a photo with a location by `attach --once`, repeating that after the upgrade says that it was not sent.

**Cause.** Since [YF1](yf1-a-photo-kept-its-location.md)'s fix the repeat is compared without its location, and the first was stored with it.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/vp5_vp6_vp7_attach_changes_files_or_keeps_a_location.py` is expected to fail.
