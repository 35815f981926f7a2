# The daily check of members flooded a thin uplink

Bug: GD3

Found by: the independent test of the fixes at `211d478a`.

**How it showed.** In a group of 2,000, on 20 kbit/s, the day's first `send` exited with 4 after 30 s. It uploaded 136 kB where 46 were needed.

**Cause.** A25's fix asks about 512 members at a time. Each such Lookup was repeated before it had left the phone, and its answer did not count as progress.

**Fix.** The wait before a repeat grows with the Lookup, and each answer counts as progress.

**Cost.** The check itself remains: about 20 bytes up for each member, once a day in each group that a device writes in.

**Test.** `a_long_lookup_is_not_repeated_before_it_can_have_left_a_thin_uplink`.
