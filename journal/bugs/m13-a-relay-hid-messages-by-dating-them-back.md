# A relay hid any message by dating it back

Bug: M13

Found by: the independent review of `48cb672` (devices).

**How it showed.** Five days after joining, a reader got the first and third of three messages, with no alarm, gap or flag. The relay had
given the second an earlier epoch and an early time.

**The cause.** A message for an epoch before the reader's seat can enter the log in that seat's first 20 seconds. The reader passed over
any record that claimed to be one, and counted its number as seen. Both the epoch and the time were only the relay's word.

**The fix.** Such a record is now an alarm if it is dated before the record that precedes it, or if the reader's first epoch has left the window.
A relay could still give every record the time of the seat. So the reader passes over one in silence only if it has no number of that sender's
yet, and then no count moves. Otherwise it shows the message as one that it could not decrypt, which is true even in the rare honest case, where a delayed
copy gets in after a later epoch's. A relay could always withhold a sender's messages from a reader that has yet to hear that sender.

**The cost.** None.

**The tests.** `a_message_cannot_be_hidden_by_dating_it_back_to_the_readers_seat` and
`a_relay_that_holds_the_time_still_cannot_hide_a_message_as_one_from_before_the_seat`.
