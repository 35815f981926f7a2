# `attach` damaged files that had no location

Bug: VP5

Found by: the independent test of the fixes to people's messages.

**How it showed.** A TIFF with a stale pointer to a GPS directory lost 774 bytes of pixels. A tar of a folder called `sitewide` had a document in it blanked. A PNG lost a drawing's source, and a JPEG its caption, for the word "Location".

**Cause.** [YF1](yf1-a-photo-kept-its-location.md)'s fix trusted a pointer, four letters and a word.

**Fix.** Most of a GPS directory's entries must have its tags and types. A movie's first box must fit in the file. Only a property's name can name a place, and not its value. What follows a PNG's end is kept.

**Tests.** The four of this bug in [`location/tests.rs`](../../crates/chat/src/location/tests.rs), which each failed before, and `audit/bugs/device/vp5_vp6_vp7_attach_changes_files_or_keeps_a_location.py`.
