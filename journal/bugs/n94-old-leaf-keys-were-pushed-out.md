# Old leaf keys were pushed out, and messages lost with them

Bug: N94

Found by: an independent check of the fixes of X3.

**How it showed.** A device had used 4,000 one-time key packages within 90 days, as a few people together can make it do. While it was offline, a member added it to a group by the first of those, which was still valid.
The device rejoined, but never read what had been sent meanwhile.

**Cause.** That package's Welcome no longer opens, so the device depends on [the secrets that others seal to its leaf](x3-a-poisoned-epoch-cannot-be-read.md). It keeps the leaf keys of erased packages for that, but only 4,000,
and dropped the oldest for each new one.

**Fix.** The device makes no more one-time packages than it has room to keep the leaf keys of. Last resorts have 100 places of their own, of which honest relays use about 20.

**Cost.** Such a device is added by its last resort until some of those keys expire, within 90 days, as one with 1,000 unused packages already was.

**Test.** `nor_does_one_that_has_been_made_to_use_thousands_of_packages_since`. It writes 3,800 of the keys straight to the store, and has the device really use the rest.

**Checked independently,** by reading. No fault was found: the periodic restocking still erases expired keys while no packages are made, so the limit ends by itself.
