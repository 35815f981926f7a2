# An edit of a disappearing message outlasted it as a draft

Bug: N99

Found by: not recorded.

**How it showed.** Someone began to edit a message of hers that was to disappear. When it did, or when the page was reloaded, the edit became the group's draft. It stayed in the browser's store for good, with most of the message's words.

**Cause.** Since [M10](m10-typed-words-were-dropped.md), all typed words are saved as a draft until the device has taken them, and an edit begins as a copy of its message.

**Fix.** An edit of a disappearing message is held only in the page. If it ends unsent and was not cancelled, it is dropped and a toast says so. Leaving the page asks first.

**Cost.** Such an edit is lost if the user goes to another screen, or the page is killed.

**Test.** "an edit that is being written goes when its message disappears", in `web/tests/traces.spec.ts`.

**Checked independently.** Its test passes, and by reading no path saves such an edit. The same words stayed if the message was deleted instead, which is [N121](n121-an-edit-outlasted-a-deletion.md).
