# After a year, one unused device made every addition of its owner fail

Bug: Y4

Found by: the independent test of push and the bindings at `414cbc76`.

Open: A valid device that has not connected for 700 days, or for 365 since an earlier release last ran on it, makes every addition of its owner end in an error.

**How it showed.** On day 370, adding somebody whose old laptop was still valid exited with 10, and somebody whose only phone had been off could not be added.

**Cause.** A last resort lasted 365 days, and a device up to 730.

**Fix.** A last resort lasts the 700 days that the protocol allows it.

**Cost.** The leaf key of an erased last resort is kept for 730 days, and not 395.

**Test.** `a_device_that_has_been_off_for_over_a_year_can_be_added`, and `a_device_can_be_added_for_as_long_as_it_is_valid`, which is expected to fail.
