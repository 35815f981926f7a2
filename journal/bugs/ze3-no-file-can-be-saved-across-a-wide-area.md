# No file can be saved across a wide area on which 128 KiB take over 2 s

Bug: ZE3

Found by: the independent test of the fixes that followed `598afa08`.

Open: No file can be saved across a wide area on which 128 KiB take over 2 s.

**Steps.** Nine relays on default settings, with under 1 Mbit/s into each region. A photo of 2 MB is saved in another region than it was sent in. Whether `598afa08` has it is not recorded.

**Fix.** None has been tried.

**Test.** `audit/bugs/durability/ze3_no_file_crosses_a_thin_wide_area.py`, expected to fail.
