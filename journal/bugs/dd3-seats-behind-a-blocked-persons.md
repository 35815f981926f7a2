# Seats behind a blocked person's are misjudged

Bug: DD3, DD4

Found by: the independent test of the fixes at `e6414bd8`.

Open: If a blocked person and then a contact add you while you are away, the first `send` by the group's id is refused, and a second device of yours shows what the blocked person wrote.

**How it showed.** She was added and removed twice, once by a blocked person, and then added by a contact. `read` succeeded without the last seat's message, and `send` exited with 3 (DD3). Her laptop showed the blocked person's message (DD4).

**Cause,** by reading. Since FC3's fix a device that leaves a seat unseen has the later ones offered again, and nothing waited for that. And the phone's answer that keeps the last place covers every earlier one.

**Fix.** Catching up on a group that has ended waits for those offers, so `read` and `send` by name hold.

**Not reached.** What is queued still ends with the seat that is left. An answer could name the one place that it keeps.

**Test.** [`dd3_dd4_seats_behind_a_blocked_persons.py`](../../audit/bugs/carrying/dd3_dd4_seats_behind_a_blocked_persons.py), in which those two statements are expected to fail.
