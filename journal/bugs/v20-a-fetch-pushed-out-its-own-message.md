# A fetch pushed out its own message

Bug: V20
Found by: the independent test of devices at `414cbc76`

Near the limit, `save` of the oldest file failed, and its message and key were gone.

**Cause.** The copy's first parts passed the limit, and messages went before copies.

**Fix.** Copies go first, and none is kept that the messages leave no room for. A fetch goes on if new messages push its own out.

**Cost.** Once messages fill the limit, a fetch that is cut short begins again.

**Test.** `copies_stay_within_the_limit_and_cost_no_message`.
