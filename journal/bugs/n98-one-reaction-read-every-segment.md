# One reaction could make a browser read a whole history at once

Bug: N98

Found by: not recorded.

**How it showed.** A poisoner can give up the keys of missed epochs one at a time, and fill a segment of the [history](h16-a-long-history-stops-the-web-app.md) in between. In a test that listed messages in that order, one reaction
had all 500 segments read into memory together. A browser's segments have 128 KiB or more. The reaction is saved before it is applied, so a page that ran out of memory would do so at every start. That last step was not reproduced.

**Cause.** A segment's summary had the lowest and the highest of its records. With a late message in each segment, all those ranges overlapped.

**Fix.** A summary's range covers only the records that are above all those of earlier segments, and it lists the others one by one. So ranges never overlap, and a change or a quotation reads one segment.

**Cost.** Each delayed message that is listed in a later segment than a higher record takes 8 bytes of memory for as long as it is kept. The browser's store has a new format, and an earlier one is refused.

**Test.** `late_messages_in_many_segments_do_not_make_one_reaction_read_them_all`.

**Checked independently.** Its test fails without the fix. In the random test of [N119](n119-a-devices-own-change-to-a-delayed-message.md), segments read as the whole conversation does, through restarts.
