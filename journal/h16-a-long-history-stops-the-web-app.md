# A long history stops the web app

Bug: H16

Open: The web app holds its whole history in memory, so a member of an accepted group who sends enough text can keep it from starting on a phone.

**How it showed.** With the renderer limited to 1 GiB, the page crashed at every start after one member had sent 260 MB of long messages.

**Cause.** Each start decrypted the whole timeline at once and copied it into WebAssembly, at about four times its size. There `Conversation` keeps every text, and nothing trims it.

**Fix, in part.** A start now reads four pages of the timeline at a time, so history is in memory only once. The case above starts again. But one person may send 2 GiB a day.
Keeping only the opening of a long text would not close this, as shorter messages would do the same. Loading only the latest messages would leave older ones unread, and
unerased when they are deleted or disappear. It needs conversations that are indexed on the disk. Each overview also still scans all unread text for mentions.

**Cost.** A start makes one read transaction for each 128 entries.

**Tests.** In `web/tests/hostile.spec.ts`, "a start does not hold the whole history twice" shows the part that is fixed. "one member's long messages do not keep a phone from starting" is expected
to fail. It used to limit the renderer to 1 GiB, and would now pass so. In its place it counts the bytes that a start decrypts after 33 MB of messages, and allows 8 MB.

Checked independently: the new bound is stricter than the old one, and the test fails at its last assertion every time. No test now starts a browser on 260 MB, and the
test of the part that is fixed sees how much is read at once, not how much is kept.
