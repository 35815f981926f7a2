# A block does not end every direct conversation

Bug: XD18

Found by: the design of [the fix of XD2](../decisions/only-declining-stops-reading.md), as what it leaves.

Open: A block does not end a direct conversation that none of your connected devices has joined. `block` says so.

**Cause.** A block ends a conversation by a leave, which only a device that has joined can make.

**Test.** None is expected to fail for it. KA35's shows what `block` says.
