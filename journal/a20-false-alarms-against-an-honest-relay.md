# Members raised false alarms against an honest relay

Bug: A20

An alarm says that the relay served what no honest relay would. There were three ways to raise one without that.

**A person was removed while one of their devices left and came back.** Every member raised `OldRemoval`. The device was a Sibling of itself, but was
taken for an old target. The rule now justifies the Siblings of all Removals before any target, which was done for H8.
`removing_a_person_whose_device_has_just_left_and_come_back_raises_no_alarm` shows it.

**A phone slept for days between a Ready's arrival and its reading.** Its idea of the log's time was then days behind, so it took another device's expiry
in a Turn for an unwarranted removal. It now moves that time up to each departure that it accepts. If a Turn's only fault is that an expiry seems early, it gives
the Turn back with no alarm. That costs a little: a relay that asks for an early expiry in a Turn is refused but not exposed, unless it logs the departure.
`a_device_that_slept_on_its_ready_raises_no_alarm_at_an_expiry_and_commits_it` shows it.

**A member posts what another device signed.** Readers raise `WrongSender`, as they cannot tell that from a relay that names the wrong sender.
No message is lost. This is not fixed. The fix is to put the sender's id in a message's signed, unencrypted data, and have the gate hold it against the connection.
That adds 16 bytes to every message. `a_member_that_posts_anothers_ciphertext_raises_no_alarm_against_the_relay` is an expected failure.

Open: A member that posts a message which another device signed makes the others show a false warning that a relay misbehaved.
