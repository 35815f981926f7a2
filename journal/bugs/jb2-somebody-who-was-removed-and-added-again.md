# Somebody who was removed and added again between two commands was told that they were out

Bug: JB2

Found by: the independent test of the record against every promise at `9c3e7339`.

`send`, `attach` and `rotate` exited with 3, and so did every repeat of a `send --once`.

**Cause.** The command is queued in the old seat, and fails when the device reads of that seat's end. A key stayed bound to the failure.

**Fix.** When a seat ends, the library [keeps what it is sure not to have done](../../crates/device/src/group/dispatch/seats.rs), and takes more, until it enters the next seat or the group's leader says that there is none.
A message that waits for a removal still fails with that. An addition or an edit goes on only if it was asked for on the present link, as an older one could undo a change from between the seats.
A message that has failed for want of a seat no longer holds its key.

At first the command line queued its work again after such a failure. That missed the web app, the bindings and whatever an earlier command had queued, and is gone.

**Cost.** A device that finds its removal in a backlog makes one more request, and its queued messages fail a round trip later.

**Tests.** `requests/next_seat.rs` in the client's tests, `a_member_who_was_removed_and_added_again_between_two_commands_is_not_refused`, and
`what_an_earlier_command_queued_goes_out_in_a_later_seat`, which was an expected failure.
