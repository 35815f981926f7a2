# A device forgot recent revocations beyond 1,024

Bug: TR2

Found by: a lead from the test of the fixes to restarts and revocations. It was shown in a unit test, and not on real programs.

**How it showed.** A member reads of 8,000 revocations after the backup, and gives back 1,024.

**Cause.** The set was bounded by count alone.

**Fix.** Those of the last 90 days are kept, up to 16,384, which is twice the largest group. A group now walks the smaller of that set and its members.

**Cost.** A few hundred bytes for each, which a device loads as it starts.

**Tests.** `all_of_a_large_off_boarding_is_given_back` and `the_earliest_are_forgotten_once_they_are_old_or_very_many`.
