# A new kind of payload's state would not reach a new phone

Bug: KA41

Found by: the review of the journal at `598afa08`.

**What.** A kind of payload may keep state in a message's `extras`, and parcels do not carry those. No kind does yet, so nothing has been lost.

**Fix.** A test matches on every kind, so a new one does not compile until it is listed there, and then fails if it keeps anything that a parcel would leave behind. How to carry it depends on the kind.

**Test.** `no_kind_keeps_what_a_parcel_would_leave_behind`.
