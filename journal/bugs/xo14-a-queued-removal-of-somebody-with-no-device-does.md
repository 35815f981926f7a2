# A queued removal of somebody with no device does not hold in a restarted group

Bug: XO14

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

- **Steps.** Gil has a place, and has yet to enrol. Ben, an admin, connects after the restore. Offline he runs `remove quay gil`, which exits with 4. Ana restarts, and Gil enrols. Ben runs `send quay …`.
- **Expected.** Gil is removed first, or the message fails. Both controls keep it from him. **Got.** The one command says that the removal has failed, sends the message, and exits with 0. Gil reads it.
- **Promise.** D44, D74, R145.
- **Cause.** legacy.rs:117-118 looks only at seated devices, and of those only at ones that were seated no later than this one.
- **Rule.** Carry each queued removal into the new group as it was asked for, by person.

**Fix.** Each queued removal is asked for again in the new group as it was in the old, by person or by device, as soon as the device enters a group whose id binds the old one.

**Tests.** `a_queued_removal_of_somebody_with_no_device_holds_in_the_restarted_group`, and `audit/bugs/restores/xo14_a_queued_removal_of_an_awaited_person_does_not_hold.py`.
