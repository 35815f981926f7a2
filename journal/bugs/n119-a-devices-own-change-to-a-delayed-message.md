# A device's own change to a delayed message counted for everybody else only

Bug: N119

Found by: an independent check of the fix of N96, with a random test.

**How it showed.** A device reacted to a record that it still held as [delayed](x3-a-poisoned-epoch-cannot-be-read.md), or edited one from its person's other device. Every other member applied that, and the device itself never did.
A random test found it. The command line and the web app only change a message that they show, so it took a program that uses the library.

**Cause.** A held message kept the changes that other devices sent, and the device's own take another path.

**Fix.** It keeps those too.

**Cost.** None.

**Tests.** `a_devices_own_change_to_a_message_that_it_has_yet_to_read_counts_there_too`, and `in_whatever_order_delayed_messages_and_their_changes_come_all_read_the_same`. The second has five devices poison each other, crash, and
send texts, edits, deletions and reactions while most are away. Each must end with the messages of a sixth that read all in order, both as the native store folds them and in a browser's segments.
It runs 20 seeds. 150 passed, in which 1,525 changes overtook their messages.

**Attacked independently.** By reading, nothing was found. The device's own change goes through the same test of its target, and the same count of held bytes, as another's.
