# A reply that is written in a backlog can fail out of its writer's sight

Bug: WK7

Found by: the independent test of the web app at `414cbc76`.

Open: A reply that is written in a backlog can fail, though the web app now shows that.

**How it showed.** A member was removed and added again while away. Her reply failed at the old removal, 1,500 messages above the end, and nothing showed that.

**Cause.** The outbox ends with its seat, and a failure was shown only at its place in the timeline.

**Fix.** The list of groups marks a group with a failed message, and its chat leads to that, until it is sent again or discarded. The message still fails: it was written to the group as she last knew it, so whether it goes to the present one is her choice.

**Test.** "a message that fails far from the end of its chat is pointed to", in `web/tests/words.spec.ts`.
