# A repeat of the name that could not be posted held up `status` and `leave`

Bug: N184

Found by: an independent tester of the fix of N152.

**How it showed.** On real relays, a member rejoined, and the relays' disks then filled. For the admin who had named the group, `status` exited with 5 and said that no relay had answered, and `leave` stayed queued.
The same happened if she was suspended and her device restored. [N152's fix](n152-a-restored-device-kept-an-old-name.md) made that likelier, as every rejoin now brings a repeat.

**Cause.** A command waited for a message that the device sends of its own accord as if the group were still being read. And a leave waited for it as for an earlier message of the user's.

**Fix.** Catching up waits for no outgoing message. A leave or an addition does not wait for a repeat of the name.

**Cost.** A device that leaves at once may not send a repeat that was due. A leave still waits for the other messages that a device sends by itself, which pass on revocations and missed keys.

**Test.** `a_repeat_of_the_name_that_cannot_be_posted_holds_up_neither_status_nor_leave` fails without the fix.

**Attacked independently** on real relays. That found [N193](n193-a-command-ended-before-its-repeat.md), which the fix had caused.
