# `hawser react` succeeded with a reaction that every member ignores

Bug: N102

Found by: not recorded.

**How it showed.** A reaction of 33 bytes was sent, and the command exited with 0. Members ignore one of over 32.

**Cause.** Only readers checked its length.

**Fix.** The command refuses it, with exit code 2.

**Cost.** None.

**Test.** `a_reaction_that_every_member_would_ignore_is_not_called_done`.

**Attacked independently.** Reading the fix and the code round it found nothing.
