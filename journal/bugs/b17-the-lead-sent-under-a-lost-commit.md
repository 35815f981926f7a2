# The lead encrypted under a commit that the relays had lost

Bug: B17

Found by: the independent test of upgrades and restores at `414cbc76`.

A device that was far behind had saved a commit, which a restore of every relay then lost. Another commit took its epoch. `send` exited with 0, and nobody could read the message.

**Cause.** [The lead](../decisions/the-lead-is-a-copy.md) applied the saved commits while the ranged read that would show their loss was on its way. The refusal deleted them, but the lead kept the keys, and its epoch's number matched the log's.

**Fix.** Saved commits are unproved on each connection until the relay has answered a read that bears the last one's stamp. Until then the lead applies, shows and sends nothing. Whatever deletes the saved commits ends the lead too.
The device now asks for that proof even if the Head shows no new commit, and before any read for a lookahead, which bears no stamp.

**Cost.** A lead that starts from saved commits applies them after one round trip, and no longer during it.

**Test.** one that was deleted with [the lead](../decisions/the-lead-is-a-copy.md).
