# A long history stopped the web app

Bug: H16

Found by: the independent review of `48cb672` (the web app).

**How it showed.** With the renderer limited to 1 GiB, the page crashed at every start after one member had sent 260 MB of long messages. One person may send 2 GiB a day.

**Cause.** Each start decrypted the whole timeline and folded it into a `Conversation`, which keeps every text. Each overview then scanned all unread text for mentions.

**Fix.** The browser no longer stores entries. [`History`](../../crates/chat/src/history.rs) stores each conversation as it now reads, in segments of 128 to 256 KiB, or of one long message more.
Each segment is a small `Conversation`, so the rules for edits, deletions and expiry are still in one place. A start reads only a summary of each segment: its positions, its records, its unread
count and its next expiry. The summaries say which segment an edit, a deletion, an expiry or a screen needs, and the worker reads it then. Between turns, 4 MiB of segments stay in memory.

- A batch of entries can name any number of old segments. So a transaction reads at most 32, and saves the entries that it did not reach as a queue. No more frames are taken until that is empty.
- A search reads 16 segments in a turn, and the page's other calls are served in between.
- An edit replaces its message's words in the segment, so a flood of edits or reactions stores nothing more.

Keeping only the opening of each long text would not have done, as short messages would fill memory too. Loading only the latest messages would have left older ones unerased.

**Cost.** The browser's store has a new format, and an earlier one is refused. A new message rewrites its group's last segment, and a change to an old message reads and rewrites another. A search decrypts
the history that it passes, and until it has run again, its earlier results stay on the screen. The summaries still grow with history, but by only about 60 bytes for each 128 KiB.

**Tests.** In `web/tests/hostile.spec.ts`, "one member's long messages do not keep a phone from starting" and "a start reads no history, and old messages are still found, changed and erased".
The second replaces "a start does not hold the whole history twice", which allowed one transaction 60% of all that a start decrypted, and means nothing now that a start decrypts no history.
`a_history_reads_as_a_whole_conversation_does_through_evictions_and_restarts`, `words_leave_the_disk_from_segments_that_are_not_in_memory` and `no_kind_of_flood_makes_a_segment_or_the_memory_grow` try the rest.

Checked independently: the new test is stricter than the one that it replaces. That allowed one transaction about 20 MB, and this allows a whole start 200 kB.
`web/tests/history.spec.ts` and `late_messages_and_what_is_applied_again_read_as_in_a_whole_conversation` were written to break the fix with failed saves and delayed messages, and did not.

The changed oracle for searches was checked independently, by reading. Where times rise with positions it expects the same hits as before, and otherwise it orders them as the search did before there were segments.
