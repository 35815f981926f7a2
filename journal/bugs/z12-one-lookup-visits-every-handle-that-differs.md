# One lookup visits every handle that differs only in accents

Bug: Z12

Found by: the independent test of the guards against bad input at `414cbc76`.

Open: One lookup visits every handle that differs only in accents.

**How it showed.** A Lookup by whole handle visits every account whose handle differs only in accents, and a clerk can make any number. The clerk is revoked before the lookups. They come from an ordinary device, five a second to each relay.

**Not reached.** No fix has been tried.

**Test.** [`z12_one_lookup_visits_every_namesake.py`](../../audit/bugs/guards/z12_one_lookup_visits_every_namesake.py), expected to fail.
