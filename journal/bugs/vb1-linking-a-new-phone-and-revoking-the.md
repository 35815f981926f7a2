# Linking a new phone and revoking the old one turns a stranger's requests into ordinary groups

Bug: VB1

Found by: the independent test of the clients at `9c3e7339`.

**How it showed.** A stranger's unanswered request stays a request on a linked phone, also if the old one is then revoked.

**Cause.** The relay marked the offer as a replacement once the old phone had ended, and the device then discarded the Welcome's word that it was a request.

**Fix.** [A person's answers are in one list](../decisions/answers-belong-to-the-person.md), which the new phone goes by, however it was seated.

**Test.** [`vb1_a_change_of_phones_accepts_requests.py`](../../audit/bugs/signal/vb1_a_change_of_phones_accepts_requests.py).
