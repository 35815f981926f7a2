# A restored device kept an old name and topic, and gave them to newcomers

Bug: N152

Found by: an independent tester of the command line.

Since fixed: [a name is part of the group's state](../decisions/names-are-group-state.md).

**How it showed.** On real relays, an admin backed up her device, renamed a group, set its topic and was restored. She kept the old name and no topic for good, and so did a member whom she then added. The others had the new ones.
That breaks promise D77. In a group that she had made after the backup, she had no name at all.

**Cause.** A name is a message, so a device that could not read it has missed it. It was repeated for those whom a commit adds, and never for a device that rejoins.

**Fix.** The device that set a name or a topic repeats it whenever another device rejoins. A repeat undoes no later name, as before.

**Cost.** In a group that has been renamed, each rejoin can bring one more small message for the name, and one for the topic. No format has changed.

**What is left.** That does not help the device that set the name, which is the case that was first seen. We worked through having another member repeat it, and did not build that: the signature does not cover the record number,
so that member could pass off any older name as the newest, and a restored admin would then sign it afresh for others. A founder's first name has no record, so it is not repeated either.
Nor is a repeat believed once its sender has stopped being an admin, which a tester saw on real relays.

**Tests.** `a_device_that_rejoins_is_told_the_name_and_topic_that_it_missed` fails without the fix. `a_restored_device_learns_the_name_and_topic_that_its_original_set` is expected to fail.

**Attacked independently** on real relays. That found [N184](n184-a-repeat-held-up-status-and-leave.md), which the fix had made likelier, and the case of a setter who is no longer an admin.
