# Somebody who was removed and added again between two commands was told that they were out

Bug: JB2

Found by: the independent test of the record against every promise at `9c3e7339`.

Open: What is queued with `--no-wait`, with no relay in reach or through the library fails if the device had been removed and added again unawares. That is reported, and a repeat sends it.

`send`, `attach` and `rotate` exited with 3, and so did every repeat of a `send --once`.

**Cause.** The command is queued in the old seat, and fails when the device reads of that seat's end. A key stayed bound to the failure.

**Fix.** `send`, `attach`, `add` and `rotate` catch up after such a failure, and queue their work again if the device has a seat. A message that was lost with its seat no longer holds its key. Nothing behind it in that seat was sent either, so a repeat keeps their order.

**Cost.** The timeline also shows the first attempt, as failed.

**Tried.** Keeping the outbox for the next seat would cover what is left. It was thought through and not built: the offer of that seat may come after the old one's end, and a message that waits for a removal must fail with that removal.

**Tests.** `a_member_who_was_removed_and_added_again_between_two_commands_is_not_refused` and `a_repeat_sends_what_was_lost_with_a_seat`. `what_an_earlier_command_queued_goes_out_in_a_later_seat` is expected to fail.
