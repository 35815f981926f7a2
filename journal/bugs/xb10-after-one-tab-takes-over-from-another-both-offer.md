# After one tab takes over from another, both offer the same unsent words

Bug: XB10

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: After one tab takes over from another, both offer the same unsent words.

- Steps: tap Send in tab A just as "Use it here" is tapped in tab B. The words are in B's box, so send them. Go back to A, and tap "Use it here".
- Expected: an empty box, as the message is now in the timeline.
- Got: the words are in A's box too, and A had warned that they "may not have been sent". Sending what the box offered doubled 6 messages in 16 takeovers.
- It needs the takeover to come before A's save is confirmed. I hit that only with scripted timing, and not at a person's pace.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
