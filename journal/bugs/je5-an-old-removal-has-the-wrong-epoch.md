# A removal that is learnt after 30 days has too early an epoch

Bug: JE5

Found by: the independent check of the record at `8c198bde`.

**Cause.** The relays forget a seat along with the records that ended it. The device then reported the first epoch that it did not enter, though it may have had a seat for longer.

**Fix.** The timeline has a kind of its own for a forgotten seat. The JSON shows it as `removed`, with an epoch of null. An entry that an earlier release stored cannot be told from a true one, and stays.

**Tests.** `a_seat_that_the_relays_have_forgotten_ends_at_no_known_epoch`, and on real relays [`je5_an_old_removal_has_the_wrong_epoch.py`](../../audit/bugs/record/je5_an_old_removal_has_the_wrong_epoch.py).
