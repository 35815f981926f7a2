# No file can be saved across a wide area on which 128 KiB take over 2 s

Bug: ZE3

Found by: the independent test of the fixes that followed `598afa08`.

Open: With under 1 Mbit/s into a region and one of its relays down, a photo from another region could not be saved there.

**Steps.** Nine relays on default settings, with under 1 Mbit/s into each region. A photo of 2 MB is saved in another region than it was sent in.

**It has not repeated.** Its tester saw it once, and in `598afa08` too. It did not repeat on this release: at 0.8 and 0.4 Mbit/s the photo was saved in 2.6 and 4.8 s, with under 400 kB across the wide area. That is a fifth of the photo, so those runs did not stage the slow crossing.

**Test.** `audit/bugs/durability/ze3_no_file_crosses_a_thin_wide_area.py`.
