# Linking a new phone and revoking the old one turns a stranger's requests into ordinary groups

Bug: VB1

Found by: the independent test of the clients at `9c3e7339`.

Open: Linking a new phone and revoking the old one turns a stranger's requests into ordinary groups.

**How it showed.** A stranger's unanswered request stays a request on a linked phone, also if the old one is then revoked.

**Cause.** By the code, the relay marks the offer as a replacement once the old phone has ended, and the device then discards the Welcome's word that it is a request.

**Not reached.** No fix has been tried.

**Test.** [`vb1_a_change_of_phones_accepts_requests.py`](../../audit/bugs/signal/vb1_a_change_of_phones_accepts_requests.py), expected to fail.
