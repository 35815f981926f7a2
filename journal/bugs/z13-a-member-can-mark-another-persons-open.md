# A member can mark another person's open invitation or recovery code as spent

Bug: Z13

Found by: the independent test of the guards against bad input at `414cbc76`.

Open: A member can mark another person's open invitation or recovery code as spent.

**How it showed.** The relay takes a Reservation that calls an open invitation or recovery code spent, so its device is never seated. Mallory's client has no group secrets, so its commit is also poisoned, in the control too. The members recover from that.

**Not reached.** No fix has been tried.

**Test.** [`z13_a_member_spends_anothers_invitation.py`](../../audit/bugs/guards/z13_a_member_spends_anothers_invitation.py), expected to fail.
