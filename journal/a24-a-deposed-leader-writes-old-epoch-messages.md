# A deposed leader writes old-epoch messages after a removal

Bug: A24

Open: A relay that is cut off or paused can write a message to its own disk just after a removal, and the removed device could read it if it obtained that disk.

**How it showed.** It had only been read. In the simulator, a leader is cut off from its peers, and perhaps paused, while an admin
removes two phones and three others keep sending. In 26 of 32 runs the old leader's log grew by a message after the admin had seen the
removal committed. Five of those had no pause. Such messages are never committed, acknowledged or served, and are overwritten when the node returns.

**Cause.** The leader [runs the gate at its own tip](gate-before-append.md), and appends before any follower has answered. Until it finds that
it has lost its majority, it does not know of its successor's removal.

**Why it is not fixed.** Neither remedy was built.

- A leader lease would have it take messages only while no successor can exist. Followers elect one as soon as a connection closes or a
  leader hands over, so they would first have to wait out the lease, at every failover. A pause between the check and the write would still defeat it.
- Hearing from a majority before each append closes the hole for every message that arrives after the removal. It adds a wide-area round trip to every message.

**The default policy.** That part of this bug is [fixed](a24-the-default-policy-let-anyone-remove.md).

**Cost.** None.

**Test.** `a_deposed_leader_writes_no_message_that_a_removed_device_could_read` is expected to fail.
