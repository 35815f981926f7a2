# A restored device threw away messages that it had the keys for

Bug: M3

Found by: the independent review of `48cb672` (devices; the promises, checked from outside).

**How it showed.** A phone sent one message after its backup was made, and was replaced from that backup. The copy never read what
others had sent after that message, and the original had never seen it.

**The cause.** A record in the device's own name that it did not send shows that its sending keys may have been used. The device wiped
its keys for reading along with them.

**The fix.** It keeps them as a [reader](x1-poison-cost-the-keys-of-earlier-epochs.md), which follows commits, and a reseat's Welcome too,
until the device has rejoined. Only a commit that replaces its leaf by a key that the original made ends the reading, as that key is really gone.

It still rejoins before it sends, although a rotation would give it new keys more cheaply. Its queued messages get new numbers, and only a commit that
closes the window keeps a delayed copy from entering the log under an old one. It still shows a gap, because the original's own messages are missing there.
A device that saw such a record while it waited for a reseat used to send after that reseat. It now rejoins too.

**The cost.** The device's store has a new format. The copy decrypts the history that it used to skip.

**The tests.** `a_restored_device_reads_all_that_it_has_the_keys_for` and
`a_restored_device_reads_across_commits_and_a_reseat_and_rejoins_before_it_sends`.
