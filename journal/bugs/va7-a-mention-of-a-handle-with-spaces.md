# A mention of a handle with spaces can alert the owner of a shorter one

Bug: VA7

Found by: the independent test of the clients at `414cbc76`.

Open: A mention of a handle with spaces can alert the owner of a shorter one.

**How it showed.** Mentions that alert nobody, and mentions that alert somebody else.

**Not reached.** No fix has been tried.

**Test.** [`va6_va7_mentions_alert_the_wrong_people.py`](../../audit/bugs/clients/va6_va7_mentions_alert_the_wrong_people.py), expected to fail.
