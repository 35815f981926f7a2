# A device's own requests changed places

Bug: A18

Found by: the independent review of `48cb672` (races between requests; devices).

**How it showed.** A newcomer read a file, or a message, that was queued before it was added. A removal overtook a message for the very person, and nobody was
told. An addition that was queued could not be undone. One that was interrupted missed a phone that had been linked meanwhile.

**Cause.** Only a leave waited for earlier messages. The apps checked a removal's names against the roster alone. A lookup replaced a person by her devices for good.

**Fix.** An addition waits for the device's earlier messages. A removal does not, as [it waits for nothing](a5-a-removal-waited-behind-what-was-put-off.md). If its
commit comes first, `GroupEvent::Overtaken` and the timeline say which messages those removed will not get, and `hawser remove` warns beforehand. Both apps take the
removal of somebody whose addition is queued, which calls that off. People whose devices are still to be added are looked up again on each connection.

**Cost.** An addition waits for a file's upload, or for a message that is put off. An interrupted one costs a Lookup for each person.

**Tests.** `a_newcomer_reads_nothing_that_was_written_before_it_was_asked_for`, `an_addition_of_a_person_takes_the_phone_that_she_has_when_it_is_made` and
`a_removal_calls_off_an_earlier_addition_however_far_that_has_come`.

**Changed tests.** `a_message_is_read_by_somebody_whose_removal_was_asked_for_after_it` demanded that the removal wait for the message. It now demands that she reads it
when it can go first, and that the user is told just when she does not.
Checked independently: it fixes both what she reads and what the user is told, in each case. `file_then_remove` in `audit/reproductions/races.py` changed likewise,
and demands exactly one of the two: that she has the file, or that the sender is told that she will not get it.
