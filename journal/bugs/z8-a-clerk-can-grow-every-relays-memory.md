# A clerk can grow every relay's memory for good

Bug: Z8

Found by: the independent test of the guards against bad input at `414cbc76`.

**How it showed.** Nothing bounds the accounts that a clerk opens, and every relay keeps them in memory for good. The daily quota is set to 16 MiB. One device opens accounts, and "cancels" 240 keys of 1,700 bytes in each.

**Cause.** Each list had an allowance, but nothing counted lists.

**Fix.** A clerk's key adds about 64,000 invitations, names and cancellations a day, and each is small (Z11). Each shard's leader keeps its share of that count. Revocations are free, and so is enrolling by an invitation that is listed.

**Cost.** A first roll-out to more people than that takes several days, or several keys. What a stolen key has added is still never freed, and a change of leader renews that shard's share.

**Test.** `a_clerk_has_a_daily_allowance_of_its_own`.
