# A change that is asked for with no signal undoes a later one, if the signal returns within 15 s

Bug: VB6

Found by: the independent test of the clients at `9c3e7339`.

Open: A change that is asked for with no signal undoes a later one, if the signal returns within 15 s.

**How it showed.** An addition that was asked for with no signal does not undo a removal that came after it. The link drops every packet, as a phone's does in a hold. It returns while the first dial is still pending.

**Not reached.** No fix has been tried.

**Test.** [`vb6_an_addition_with_no_signal_undoes_a_later_removal.py`](../../audit/bugs/signal/vb6_an_addition_with_no_signal_undoes_a_later_removal.py), expected to fail.
