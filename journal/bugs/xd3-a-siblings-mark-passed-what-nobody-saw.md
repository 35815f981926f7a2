# A sibling's mark passed what nobody had seen

Bug: XD3, XR2

Found by: the independent tests of the clients and of the record at `598afa08`.

**How it showed.** Reading one message on a new laptop hid all that was unread on the phone, a mention included. So did a laptop that had been out of the group. A phone's mark also hid the laptop's own gap.

**Cause.** A mark was one record, and meant "all up to here".

**Fix.** It is a set of spans that the reader had without a break, and another device steps over only those. See [the decision](../decisions/shown-is-not-read.md).

**Tests.** `what_a_new_device_never_had_stays_unread_on_the_old_one`, `what_was_written_between_a_devices_seats_stays_unread_on_the_other`, `a_siblings_mark_stops_at_a_gap_and_goes_on_once_she_has_seen_that`, `marks_pass_only_what_was_shown_and_choices_outlast_groups_whatever_fails` and `web/tests/conversations.spec.ts`.
