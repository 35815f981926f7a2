# The limit erased an edit in silence

Bug: V8
Found by: the independent test of devices at `414cbc76`

A reader who had seen a message got neither its later edit nor a gap, once the limit had taken the message.

**Cause.** The edit was blanked, and the gap stood at the position of the message, which the reader had passed.

**Fix.** Another device's edit of a trimmed message leaves a gap in its own place, whichever came first.

**Test.** `an_edit_of_a_trimmed_message_leaves_a_gap_whichever_came_first`. An older test had expected the blank, and now expects the gap.
