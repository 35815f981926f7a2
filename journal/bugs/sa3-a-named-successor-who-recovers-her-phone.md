# A named successor who recovers her phone before any member connects is passed over

Bug: SA3

Found by: the independent test of the operator's tools at `414cbc76`.

Open: A named successor who recovers her phone before any member connects is passed over.

**How it showed.** A named successor who replaces her phone before any member connects is passed over.

**Not reached.** No fix has been tried.

**Test.** [`sa3_an_heir_who_changes_phones.py`](../../audit/bugs/restores/sa3_an_heir_who_changes_phones.py), expected to fail.
