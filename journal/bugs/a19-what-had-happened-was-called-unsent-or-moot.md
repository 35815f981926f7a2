# What had happened was called unsent or moot

Bug: A19

Found by: the independent review of `48cb672` (devices; the simulators; races between requests).

**How it showed.** A message that was queued in a backup, and that the original had delivered, was shown as not sent. An addition whose commit was on its way ended as
moot when its asker declined the group, and then landed. On a silent link, a wish ended as moot by a roster that was out of date.

**Cause.** A message counted as unsent if this copy of the device had not encrypted it. Wishes had no outcome for "unknown". Being caught up was judged as of the connection's start.

**Fix.** When a seat ends in records that the device has not read, the messages that another copy may have had end as unknown, and so do
[wishes](a4-a-lost-seat-passed-for-success.md) for which anything may have been sent. Before a wish is found to be so already, wholly or in part, the device follows the
group anew, and so reads all that its relay held after the wish was made.

**Cost.** Such a wish takes one more round trip, during which the group's messages wait. After a reboot, a message that never left can be called unknown.

**Tests.** `a_message_that_was_queued_in_an_old_backup_is_not_called_unsent_if_it_arrived`, `an_addition_that_is_on_its_way_when_its_asker_declines_ends_as_unknown` and
`nothing_is_found_to_be_so_already_by_a_roster_that_is_older_than_the_request`.
