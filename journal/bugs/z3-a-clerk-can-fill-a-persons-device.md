# A clerk can fill a person's device list for good

Bug: Z3

Found by: the independent test of the guards against bad input at `414cbc76`.

**How it showed.** A clerk's grants may have any term. Devices whose term is a second renew without limit. That fills the person's device list for good. Padded revocations then take it beyond what a Lookup can carry. `short_term` takes about 10 minutes.

**Cause.** A clerk chose its devices' terms, and a renewal counted against nothing. A clerk's revocation could be padded.

**Fix.** The leader refuses a padded amendment. A clerk's device with a term of under 30 days renews only while its list has fewer than 768 entries, and 48 more for each day of its age. A floor on the term, which the report suggested, would have broken `--valid-for`.

**Cost.** A clerk's device with a term of under an hour cannot renew for ever.

**Test.** `a_clerks_device_with_a_short_term_cannot_fill_a_list`.
