# An iPhone's location survived in Ogg and FLV

Bug: SP2

Found by: the independent test of the fixes to people's messages, at `06dce360`.

**How it showed.** An iPhone's video that `ffmpeg` had converted to Ogg or FLV arrived with its location.

**Cause.** [VP6](vp6-some-formats-keep-their-location.md)'s fix knew only tags whose names begin with "location", and a converter keeps Apple's name.

**Fix.** That name is known too. The same test found WMV and NUT files unchanged, which is now part of [TF2](tf2-a-makers-own-data-keeps-a-location.md).

**Tests.** `an_iphones_tag_is_known_in_another_container`, and `audit/bugs/device/vp5_vp6_vp7_attach_changes_files_or_keeps_a_location.py`.
