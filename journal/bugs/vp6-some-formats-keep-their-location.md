# Some formats kept their location

Bug: VP6

Found by: the independent test of the fixes to people's messages.

**How it showed.** JPEG 2000, JPEG XL, FLV, Ogg, Matroska and AVI files kept the place where they were taken. So did XMP that gave only a province and a country.

**Cause.** [YF1](yf1-a-photo-kept-its-location.md)'s fix knew only the formats that phones write.

**Fix.** The [tags](../../crates/chat/src/location/tags.rs) of those containers are blanked where they lie. An Ogg page gets a new checksum, and a Matroska element's becomes padding. JPEG XL's compressed Exif and XMP become free space unread, as a PNG's are dropped.

**Cost.** Such a JPEG XL file can no longer be turned back into the very JPEG that it was made from.

**Checked.** On real relays, the JPEG 2000, FLV, Ogg, Matroska and WebM files that `ffmpeg` and `exiftool` wrote lost their place and decoded as before. JPEG XL and AVI were tried only as files made by hand.

**What is left.** [TF2](tf2-a-makers-own-data-keeps-a-location.md).

**Tests.** `so_do_the_formats_that_phones_do_not_write`, and `audit/bugs/device/vp5_vp6_vp7_attach_changes_files_or_keeps_a_location.py`, which needs `ffmpeg` and `exiftool`.
