# Some formats keep their location

Bug: VP6

Found by: the independent test of the fixes to people's messages.

Open: JPEG 2000, JPEG XL, FLV, Ogg, Matroska and AVI files can keep the place where they were taken, as can a maker's own notes and a track of positions.

**Cause.** [YF1](yf1-a-photo-kept-its-location.md)'s fix knows only the formats that phones write. JPEG XL may compress its Exif. XMP that gives only a province and a country is kept too.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/vp5_vp6_vp7_attach_changes_files_or_keeps_a_location.py` is expected to fail. It needs `ffmpeg` and `exiftool`.
