# Members who connect only briefly never seat a new phone

Bug: K15

Found by: the review of the project's own records at `414cbc76`.

Open: Members who connect only briefly never seat a new phone.

**How it showed.** Members who run one command at a time do not seat a new phone, which so misses their next message.

**Not reached.** No fix has been tried.

**Test.** [`k15_brief_members_seat_nobody.py`](../../audit/bugs/leads/k15_brief_members_seat_nobody.py), expected to fail.
