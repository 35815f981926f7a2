# One lookup visits every handle that differs only in accents

Bug: Z12

Found by: the independent test of the guards against bad input at `414cbc76`.

**How it showed.** A Lookup by whole handle visits every account whose handle differs only in accents, and a clerk can make any number. The clerk is revoked before the lookups. They come from an ordinary device, five a second to each relay.

**Cause.** The index was by the handle without its accents, so a lookup decoded every account that shared that.

**Fix.** The index's key goes on to the handle's stricter forms, so a whole handle is one short range. The index is rebuilt on loading, so no format changed.

**Test.** `a_lookup_visits_no_handle_that_differs_only_in_accents_or_dots`.
