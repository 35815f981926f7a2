# A clerk can fill a person's device list for good

Bug: Z3

Found by: the independent test of the guards against bad input at `414cbc76`.

Open: A clerk can fill a person's device list for good.

**How it showed.** A clerk's grants may have any term. Devices whose term is a second renew without limit. That fills the person's device list for good. Padded revocations then take it beyond what a Lookup can carry. `short_term` takes about 10 minutes.

**Not reached.** No fix has been tried.

**Test.** [`z3_short_terms_fill_a_list.py`](../../audit/bugs/guards/z3_short_terms_fill_a_list.py), expected to fail.
