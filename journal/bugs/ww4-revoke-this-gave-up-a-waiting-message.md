# `devices revoke-this` gave up a message that waited for its reader

Bug: WW4

Found by: the independent test of the clients after `598afa08`.

**How it showed.** Ana wrote to somebody who had no device yet, and then revoked her phone from itself. That exited with 0, and the message was never sent.

**Cause.** A conversation that waits for another device counts as settled, so its queue was no obstacle.

**Fix.** It is one now. The command exits with 3, and says to wait or to leave that conversation.

**Test.** `audit/bugs/device/ww4_revoke_this_drops_a_message_that_awaits_its_reader.py`.
