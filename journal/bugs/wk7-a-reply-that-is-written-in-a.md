# A reply that is written in a backlog can fail out of its writer's sight

Bug: WK7

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** A member was removed and added again while away. Her reply failed at the old removal, 1,500 messages above the end, and nothing showed that.

**Cause.** The outbox ends with its seat, and a failure was shown only at its place in the timeline.

**Fix.** If the device has been offered a later seat, what its user wrote after the time of the removal waits for that seat. That is in the library, so it holds for every app.

A message still fails if it was written before the removal, or while a change of hers was queued, as it may have waited for a removal that ends with the seat. The list of groups marks a group with a failed message,
and its chat leads to that, until it is sent again or discarded.

**Tests.** `what_is_written_after_an_unread_removal_goes_by_the_next_seat`. In `web/tests/words.spec.ts`, "a reply goes although its writer has yet to read of being removed and added again" and
"a message that fails far from the end of its chat is pointed to".
