# Shown is not read

**The problem.** A read mark was one record, and a sibling took it to mean "all up to here". But devices' timelines differ: by their seats, their gaps, and what was delayed. So a mark hid messages that nobody had seen (XD3, RP4). The command line also took a mark as proof of showing, and erased a disappearing message unseen (XD1).

**The rule.** Only showing a message starts its lifetime. A device tells its siblings the *spans* of the log that it has read without a break. A sibling's mark steps over one line at a time, while that is in a span or is harmless. It stops at anything else, and goes on when the user has read that.

| Option | Why not |
|---|---|
| The exact set of records | Commits and reactions break every run, so it grows with the history. |
| One record, counted from the sender's seat | It misses gaps, delays and messages that could not be decrypted. It is kept for siblings that run `598afa08`. |
| A span of records alone | A message can be logged after a seat and yet be encrypted for an epoch before it. The new device passes over that with no entry. So a span has epochs too. |
| Finding breaks as entries are written | Positions are not known then, and the storage limit and expiry make gaps later. The lines are read as the mark passes them. |
| Stopping at each unshown disappearing message | In a group that uses them, marks would never follow. It stays unshown on this device, for up to 30 days, as in the browser it always did. |

**What attacking the design found.**

- A device learns of its own messages in the middle of a gap, and later gaps are shown as one. So its own message never opens a span.
- Delayed messages come an epoch at a time. Two of them need not have all between them, so each is a span by itself, and neighbours merge.
- A span counts only once the device has read the log past its end. Otherwise a stolen sibling could have every later message arrive as read.
- `598afa08` repeats others' marks as its own, which would count them from the wrong seat. One that is no higher than a mark already known is ignored.
- An old store's mark is its last *message*, and a reaction after that would be in no span. So the first span after an upgrade begins at that message.
- Clearing a chat in the browser leaves no notice, and so has to break the span by itself.
- A notification must not overtake the mark. So up to 64 pages are stepped over in the turn that saved them.
- A program's `mark_read` is documented to start lifetimes. It starts those that it newly marks, and the one that it names.

**What it costs.** A mark now reads the lines that it passes, where it read one. A group keeps at most 32 spans, and one that is dropped only leaves messages unread. What was unread at a link has [a rule of its own](unread-messages-follow-a-link.md).

**Formats.** The saved dealings with siblings have format 2. Spans travel in a field of `SiblingPayload` that `598afa08` ignores. It still gets one record, and treats that as it always did.
