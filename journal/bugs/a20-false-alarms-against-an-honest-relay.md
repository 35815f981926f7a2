# Members raised false alarms against an honest relay

Bug: A20

Found by: the independent review of `48cb672` (the simulators). Its ledger of known faults lists all or part of it too.

An alarm says that the relay served what no honest relay would. There were three ways to raise one without that.

**A person was removed while one of their devices left and came back.** Every member raised `OldRemoval`. The device was a Sibling of itself, but was
taken for an old target. The rule now justifies the Siblings of all Removals before any target, which was done for H8.
`removing_a_person_whose_device_has_just_left_and_come_back_raises_no_alarm` shows it.

**A phone slept for days between a Ready's arrival and its reading.** Its idea of the log's time was then days behind, so it took another device's expiry
in a Turn for an unwarranted removal. It now moves that time up to each departure that it accepts. If a Turn's only fault is that an expiry seems early, it gives
the Turn back with no alarm. That costs a little: a relay that asks for an early expiry in a Turn is refused but not exposed, unless it logs the departure.
`a_device_that_slept_on_its_ready_raises_no_alarm_at_an_expiry_and_commits_it` shows it.

**A member posted what another device had signed.** Readers raised `WrongSender`, as they could not tell that from a relay that names the wrong sender.
A message's signed, unencrypted data now ends with four bytes made from its sender's id, and the gate refuses a Post that names another device. So such a record is
still the relay's lie. If the data names the poster or nobody, and another signed it, readers show it as undecryptable. That costs four bytes a message and a change to
the protocol, and a relay that misnames the sender of a client which leaves those bytes out is flagged without an alarm.
`a_member_that_posts_anothers_ciphertext_raises_no_alarm_against_the_relay` shows it, and the simulator no longer excuses any alarm.
