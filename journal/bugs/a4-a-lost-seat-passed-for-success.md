# A lost seat passed for success

Bug: A4

Found by: the independent review of `48cb672` (devices; the promises, checked from outside).

**How it showed.** On a device that had been removed since it last connected, `hawser remove` exited with 0 and "They were already out of the group",
while the person read on. So did `add` and `rotate`. `leave` reported success on a device that had been added again, and `rename` by a demoted admin
reported a name that every member ignored.

**Cause.** `Outcome::Moot` meant both "nothing to do" and "this device lost its seat". A name was judged only by its readers.

**Fix.** `Moot` now means only that the group is as wished. A lost seat gives `Refused(NotAMember)`, or the new `Outcome::Unknown` if the device cannot
read the records that would tell. Unknown has its own timeline entry, its own words in both apps, and exit code 8. A leave that may be later than the end
of the seat waits: it ends the next seat, or is moot once the group's leader says that there is none. A name is withdrawn, and fails, when its sender
may not name the group. Every command ends by reporting the requests that have failed since the last one did.

**Cost.** A leave by a device that was out already takes one more round trip. Each command reads the timeline's new entries once.

**Tests.** `a_request_of_a_device_that_has_lost_its_seat_is_refused`, `a_leave_ends_the_seat_that_the_device_had_when_it_asked`,
`a_name_that_the_group_would_ignore_is_reported_as_failed`, and on real relays `a_device_that_was_removed_claims_no_success`.

**Changed tests.** `an_intent_with_nothing_to_do_is_moot` expected `Moot` for a rotation that lost its seat, and now expects the refusal. The simulator's
checker no longer takes a lost seat as an excuse for `Moot`.
Checked independently: both changes are stricter than what they replace.
