# Two invitations for one person that are made at once share a serial

Bug: J9, G13, F4

Found by: the independent test of the record against every promise at `414cbc76`.

Open: Two invitations for one person that are made at once share a serial, and one device joins no group.

**How it showed.** Two invitations for one person that are made at the same time get one serial. With the relays on one machine the race lasts a few milliseconds, so each case tries up to 30 people.

**Not reached.** No fix has been tried.

**Test.** [`f4_two_codes_one_serial.py`](../../audit/bugs/leads/f4_two_codes_one_serial.py) and [`g13_invitations_share_a_serial.py`](../../audit/bugs/membership/g13_invitations_share_a_serial.py) and [`j9_parallel_invitations_share_a_serial.py`](../../audit/bugs/record/j9_parallel_invitations_share_a_serial.py), expected to fail.
