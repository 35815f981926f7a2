# A repeated `enrol` can succeed, and that device never gets a group

Bug: XR16

Found by: the independent check of a record of requests at `598afa08`. What follows is of that commit.

**How it showed.** A repeated `enrol` can succeed, and that device never gets a group.

- **Harm:** broken promise. **Takes:** an ordinary fault: `enrol` is killed, and her next device enrols before it is repeated.
- **Steps:** two `invite --another-device`. The tablet's `enrol` is killed once the relays list it. The laptop enrols, and is seated. The tablet repeats `enrol`, as the guide says that it may.
- **Expected:** it joins, or is told that it was passed over. **Got:** exit 0 and no warning. It has no group and awaits none, with every member online in turn.
- **Runs:** 3 of 3. **Promise:** Q120.
- **Cause:** with no key packages it was not due when the later serial was seated. `is_passed_over` goes by the order of the list (crates/protocol/src/account/serials.rs:73), so the remedy for a passed-over device does not start.
- **Rule:** as for XR15.

**Fix.** A leader counts a device as passed over if a later invitation's device enrolled before it had stocked, whichever was listed first. A member who may add people then seats it, if she knows that it has never been removed there. It lists the group as awaited meanwhile.

**Test.** `a_device_that_was_listed_first_joins_although_a_later_one_is_seated_before_it_has_stocked`, and `audit/bugs/record/xr16_a_repeated_enrol_succeeds_and_joins_no_group.py`.
