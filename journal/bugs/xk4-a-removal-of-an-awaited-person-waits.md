# A removal of somebody who has no device waits for the backlog

Bug: XK4

Found by: the independent test of keys, clocks and power cuts at `598afa08`.

**How it showed.** An admin with 2 MB unread on 300 kbit/s ran `remove` for somebody who was added within that backlog, and had no device in the group. Nothing was sent, for him or for anybody else that she named, and his next phone read on.
With `--timeout` she was told that the group has no such person.

**Cause.** A SeatList named only devices, and had one flag for vacant places. So the asker had no account to sign for, and no answer counted as whole. The command then waited for the log, and took "not known" for "not a member" when that wait gave up.

**Fix.** A SeatList lists vacant places as it lists seats. Each has its account, the epoch in which it began, and a grant that proves its handle, so that a relay cannot have somebody else struck.
A device that is revoked, and that no commit has removed yet, is listed as a seat. A Removal of its account alone would have been dropped as moot, since the place is not vacant yet.

Only a whole answer, or the end of the log, makes a name a stranger's: `check_absent` in `chat/src/action.rs`, for every app. If the relay has not answered in 5 s, `remove` goes ahead for those whom it knows.

A request is placed in the log by record, and a relay knows only the epoch of a place. Storing the record would have changed the log's entries. The device instead dates a place by the first Head or SeatList that showed its epoch, which errs on the late side, and so only ever spares.

**Cost.** One grant in the answer for each place that the asker does not know. With no signal, a misspelt name now exits with 5 and not 2, and the removal of the others is queued. A relay of version 6 lists no places, so there he is removed only after the backlog.

**Measured.** Each of the script's six cases is reported in 3.2 to 3.3 s, as is the control with a device. Each had been over 15 s.

**Tests.** `a_removal_of_one_who_has_yet_to_enrol_waits_for_no_backlog` and its neighbours, `a_name_that_the_relays_cannot_vouch_for_is_no_stranger_and_holds_up_nobody`, and `audit/bugs/membership/xk4_a_removal_of_an_awaited_person_waits_for_the_backlog.py`.
