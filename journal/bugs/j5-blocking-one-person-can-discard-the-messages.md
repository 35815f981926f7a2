# Blocking one person can discard the messages of a group that another added you to

Bug: J5

Found by: the independent test of the record against every promise at `414cbc76`.

**How it showed.** Ana had blocked Bram, who once made a group. A contact added her to it, wrote, and removed her, all while she was offline. She never got the message.

**Cause.** Relays do not keep who gave a seat that has ended, and name the group's creator or the present seat's adder instead. The device declined on that word.

**Fix.** A Seat says whether its adder began the place. If not, the device hides the group, fetches the Entry, and judges each membership by its signature.

**Cost.** A tree for each ended seat that is offered in a blocked person's name, up to one stranger's 8 MiB. Beyond that such seats stay hidden and unfetched until he is unblocked.

**Test.** `a_decline_does_not_discard_a_contacts_addition_that_has_ended`, `a_seat_that_has_ended_is_judged_by_who_gave_it`, `a_blocked_persons_addition_disturbs_no_other_seat`, `a_blocked_person_gains_nothing_by_trying_again`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.
