# A queued edit undoes a later one from another device

Bug: VA13

Found by: the independent test of the clients at `414cbc76`.

Open: A queued edit undoes a later one from another device.

**How it showed.** An edit that was queued offline undoes a later, confirmed edit from its author's other device, and nobody is told.

**Not reached.** No fix has been tried.

**Test.** [`va13_an_old_edit_undoes_a_later_one.py`](../../audit/bugs/clients/va13_an_old_edit_undoes_a_later_one.py), expected to fail.
