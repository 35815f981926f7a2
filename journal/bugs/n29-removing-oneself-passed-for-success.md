# Removing oneself passed for success

Bug: N29

Found by: not recorded.

**How it showed.** `hawser remove` with the user's own name exited with 0, and the user stayed in the group.

**Cause.** A removal of people spares the device that asks for it, so there was nothing to do.

**Fix.** `remove`, and `/remove` in a chat, turn the request down and point to `leave`. The web app already did not offer it.

**Cost.** The command no longer takes a person's other devices out of a group. Each must leave, or be revoked.

**Test.** `nobody_is_told_that_they_have_removed_themselves`.
