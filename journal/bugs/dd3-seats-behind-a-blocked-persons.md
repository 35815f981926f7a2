# Seats behind a blocked person's are misjudged

Bug: DD3, DD4

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** She was added and removed twice, once by a blocked person, and then added by a contact. `read` succeeded without the last seat's message, and `send` exited with 3 (DD3). Her laptop showed the blocked person's message (DD4).

**Cause,** by reading. Since FC3's fix a device that leaves a seat unseen has the later ones offered again, and nothing waited for that. And the phone's answer that keeps the last place covers every earlier one.

**Fix.** Catching up on a group that has ended waits for those offers, and what is queued outlasts a seat that is left unseen if another follows it.
Before a device keeps a later place, it records each earlier one that it left and that no other device has kept as `SKIPPED`, and the later answer does not cover those.

**Cost.** The list holds the latest 256 such places. A device that sleeps through more shows the oldest.

**Tests.** `a_blocked_persons_addition_disturbs_no_other_seat`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.
