# `chat` sent the line after a `/remove` that it had turned down

Bug: VA14

Found by: the independent test of the clients at `414cbc76`.

`/remove Bram de Vries` was pasted without quotation marks, with a second line. Bram read that.

**Cause.** The device holds messages only behind a removal that it has queued, and `chat` turned this one down before then.

**Fix.** After `chat` turns down a `/remove`, or a command that it does not know, it sends no message or name until Esc or Up has been pressed. No paste has those keys, and one that was pressed before the refusal does not count. Each line that is held back is shown, and Up brings it back.

**Not chosen.** Dropping the input that is waiting. A paste comes in pieces, and a half-typed line may be ended by somebody who has not looked up.

**Test.** `chat_sends_nothing_behind_a_removal_that_it_turned_down_until_that_is_seen`.
