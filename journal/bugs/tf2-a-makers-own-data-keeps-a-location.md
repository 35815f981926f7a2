# A maker's own data keeps a location

Bug: TF2

Found by: the independent test of the fixes to people's messages, as part of [VP6](vp6-some-formats-keep-their-location.md).

Open: A photo or video can keep the place where it was taken in a maker's own notes, in an action camera's track of positions, or if its format is a rare one such as WMV.

**Cause.** Only the standard places are known. Each maker has formats of its own, and most are not published. WMV and NUT files go as they are, and a JPEG 2000 file was once seen to keep IPTC's city.

**Fix.** No attempt. We have no file from such a camera, so nothing could show that a change leaves one playable, and [a guess has damaged files before](vp5-attach-damaged-files-that-had-no-location.md). Emptying every maker's note would spoil raw photos, whose decoders need it.
Emptying every track that is neither picture nor sound would end most of the rest, at the cost of subtitles and chapters.

**Test.** `an_action_cameras_video_loses_its_track_of_positions`, expected to fail.
