# An export does not show its gaps

Bug: XU6

Found by: the independent test as a member of the public at `598afa08`.

**Harm:** wrong answer. **Takes:** plain use.

**Steps.** Ana is away for 60 days, and misses "Forget that. Shall we stop work?". She exports the group.

**Expected:** a line for the gap that `read` shows, or a warning. **Got:** exit 0, and "Shall we load bay 4?" followed directly by "Yes, agreed."
An export that had lost 3,105 messages to the storage limit said nothing either (once).

**Promise:** R105, all but deleted and disappearing messages. P11, the gap is shown.

**Cause** (read): `message` passes over every item that is not a message (chat/src/transcript.rs:62).

**Rule:** every view of a conversation shows its gaps.

**Fix.** An export has a line that begins with `#` for each gap, and each message that could not be decrypted. That takes a second pass over the group.

**Test.** `audit/bugs/device/xu6_ka31_what_is_missing_is_said.py`.
