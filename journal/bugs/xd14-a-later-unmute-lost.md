# A later unmute lost

Bug: XD14, XR9

Found by: the independent tests of the clients and of the record at `598afa08`.

**How it showed.** `mute` on the phone, and then `unmute` on a laptop that had yet to hear of it. Both ended muted.

**Cause.** A choice was dated when the stored value was seen to change, and this one changed nothing.

**Fix.** Both drivers give every choice to `Siblings::set_muted`, which dates it.

**Test.** `an_unmute_that_changes_nothing_here_wins_over_an_earlier_mute_elsewhere`.
