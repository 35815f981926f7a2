# A message that waits for an offline removal reaches its target, if others have removed and added them meanwhile

Bug: VB7

Found by: the independent test of the clients at `9c3e7339`.

Open: A message that waits for an offline removal reaches its target, if others have removed and added them meanwhile.

**How it showed.** A message that waits for a removal is not read by that person. The asker has lost its signal. Meanwhile another admin removes the same person, and adds her again.

**Not reached.** No fix has been tried.

**Test.** [`vb7_a_message_held_for_a_removal_reaches_its_target.py`](../../audit/bugs/signal/vb7_a_message_held_for_a_removal_reaches_its_target.py), expected to fail.
