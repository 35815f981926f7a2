# After one tab took over from another, both offered the same unsent words

Bug: XB10

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Steps: tap Send in tab A just as "Use it here" is tapped in tab B. The words are in B's box, so send them. Go back to A, and tap "Use it here".
- Expected: an empty box, as the message is now in the timeline.
- Got: the words are in A's box too, and A had warned that they "may not have been sent". Sending what the box offered doubled 6 messages in 16 takeovers.
- It needs the takeover to come before A's save is confirmed. I hit that only with scripted timing, and not at a person's pace.

**Cause.** Words that had no answer went back in their page's box, though the [log](../decisions/the-page-logs-its-words.md) had passed them to the next tab.

**Fix.** The vault keeps a receipt for each of the last 32 logs: which of its records were saved or replayed. A tab that takes the device back drops the words that have one, and keeps the rest.

Dropping whatever had been logged would lose words: a tab may log after its successor has read the log. The record's absence shows nothing either, as every start clears what it cannot open.

**Test.** "words that one tab has passed to another are offered once", in `web/tests/deaths.spec.ts`, on a fast link and a slow one.
