# A command ended before its device had posted the repeat of a name

Bug: N193

Found by: an independent tester of the fix of N184.

**How it showed.** On real relays, `status` ended after a reboot before the device had repeated a name and topic for a member that had rejoined. They went out with its next command. [N184's fix](n184-a-repeat-held-up-status-and-leave.md) caused it.

**Cause.** Catching up no longer waited for what a device sends of its own accord, and nothing else did.

**Fix.** After the user's own queue, a command waits for up to 5 s for those messages, and does not fail if they are still waiting.

**Cost.** While such a message cannot be posted, as on full disks, commands that catch up take 5 s longer, whatever their `--timeout`.

**Test.** `status_posts_the_repeat_of_a_name_and_a_topic_before_it_ends` fails without the fix.

**Attacked independently** on real relays. That found [N197](n197-a-stale-repeat-cut-catching-up-short.md), which the fix had caused.
