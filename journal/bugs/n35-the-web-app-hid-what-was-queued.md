# The web app did not show what was only queued

Bug: N35

Found by: not recorded.

**How it showed.** Someone who left a group while offline saw nothing change. She could not tell that the others had not heard of it, and the box for a message stayed, although the
device would take none. A queued rule, name or topic was not shown either: the switch stayed as it was, and the form closed on the old words.

**Cause.** The page knew of a leave only once it was in the log. Only the list of members said that a change was under way, and nothing counted a queued name.

**Fix.** A group that is being left says so in place of the box and of its details. The details say when any change is under way, and so does the conversation while the device has no relay.

**Cost.** None.

**Tests.** In `web/tests/answers.spec.ts`, "a queued leave is shown as that, and then as done" and "a queued rule and topic are shown as queued, and undo no other admin's".
