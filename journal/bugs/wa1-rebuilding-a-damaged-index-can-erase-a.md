# Rebuilding a damaged index changed the lifetimes of disappearing messages

Bug: WA1

Found by: the independent test of the fixes to storage and the web app.

After one flipped bit, a message was erased early with no gap, or came back after its time.

**Cause.** Timers were only in the index's blocks, and a rebuild guessed them from the read mark.

**Fix.** Each block's timers have a second sealed copy, in a table of their own (store format 5). Only if both are lost does a lifetime start again.

**Cost.** One more row is written with each block that has a timer.

**Test.** `a_damaged_block_changes_no_lifetime_even_in_a_store_of_format_4`.
