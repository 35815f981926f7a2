# After a year, one unused device made every addition of its owner fail

Bug: Y4

Found by: the independent test of push and the bindings at `414cbc76`.

Open: A device that is still valid after 730 days away, as with a term longer than the default, or after 365 if an earlier release last ran on it, makes every addition of its owner end in an error.

**How it showed.** On day 370, adding somebody whose old laptop was still valid exited with 10, and somebody whose only phone had been off could not be added.

**Cause.** A last resort lasted 365 days, and a device up to 730.

**Fix.** A last resort lasts the 730 days that the protocol allows it. Its start is put back by 30 days, for slow clocks, only as far as that lets it reach the end of the device's term, and always by an hour.
A device makes a new one when it renews. The default term is now 730 days, and not 730 and a half, so only its last hour or two are not covered.

**Cost.** The leaf key of an erased last resort is kept for up to 760 days, and not 395.

**Proof.** Only the device can sign a package, so nothing helps one that an earlier release left with a short one.

**Tried.** The fix does not reach a longer term. Every member refuses a leaf that lasts over 730 days, so to allow one would fork any group that has a device of an earlier release.
A second, post-dated package would work, and would double what every node keeps in memory for each such device. It was not built.

**Test.** `a_device_that_has_been_off_for_over_a_year_can_be_added` and `a_device_can_be_added_for_as_long_as_it_is_valid`. `so_can_one_whose_term_is_longer_than_the_default` is expected to fail.

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed.md) found that the proof does not hold. The owner could get a place, and the device a seat when it next stocks.
