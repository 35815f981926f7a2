# A removal that is learnt after 30 days has too early an epoch

Bug: JE5

Found by: the independent check of the record at `8c198bde`.

Open: A device that learns of its removal over 30 days later can report too early an epoch for it.

**Cause.** The relays forget a seat along with the records that ended it. The device then reports the first epoch that it did not enter, though it may have had a seat for longer.

**Not reached.** The event, the timeline's format and the JSON would each need a way to say that the epoch is unknown.

**Test.** [`je5_an_old_removal_has_the_wrong_epoch.py`](../../audit/bugs/record/je5_an_old_removal_has_the_wrong_epoch.py), expected to fail.
