# After a year, one unused device made every addition of its owner fail

Bug: Y4

Found by: the independent test of push and the bindings at `414cbc76`.

**How it showed.** On day 370, adding somebody whose old laptop was still valid exited with 10, and somebody whose only phone had been off could not be added.

**Cause.** A last resort lasted 365 days, and a device up to 730.

**Fix.** A last resort lasts the 730 days that the protocol allows it. Its start is put back by 30 days, for slow clocks, only as far as that lets it reach the end of the device's term, and always by an hour.
A device makes a new one when it renews. The default term is now 730 days, and not 730 and a half, so only its last hour or two are not covered.

**Cost.** The leaf key of an erased last resort is kept for up to 760 days, and not 395.

**A longer term, or an earlier release's package.** Only the device can sign a package, and members refuse one that lasts over 730 days. We took that for a proof that no fix exists.
[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed.md) saw that it rules out only seating that device at once.

An addition by name now passes over a device whose packages have expired, and reserves its owner's place. When the device next stocks, the relay has a member who may add people seat it.
If she had a device in the group already, or one has been removed since, `devices` there shows what the returned one lacks, and `devices share` adds it. Post-dated packages were rejected, as they would not help an earlier release's device.

**Cost.** In a group where only admins add, the returned device waits for an admin on this release to connect. The roll calls its invitation spent, so that seat rests on the nodes' attestation alone.
An addition that names the device by its id still fails.

**Tests.** `a_device_that_has_been_off_for_over_a_year_can_be_added`, `a_device_can_be_added_for_as_long_as_it_is_valid` and `a_device_whose_packages_have_expired_fails_no_addition_and_is_seated_when_it_returns`.
`so_can_one_whose_term_is_longer_than_the_default` was the expected failure.
