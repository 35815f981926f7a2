# An open edit outlasted the deletion of its message

Bug: N121

Found by: an independent check of the fix of N99.

**How it showed.** Someone was editing a message in a browser, and deleted it from her other device. The edit became the group's draft, so most of the deleted words stayed in the profile.

**Cause.** [N99](n99-an-edit-outlasted-its-message-as-a-draft.md) dropped only the edit of a message that disappears.

**Fix.** An open edit is dropped when its message is deleted, and a toast says so.

**Cost.** What she had typed in that edit goes too. An edit that has already become a draft, by a reload or a change of screen, is like any other draft: it is in the box until she sends or clears it.

**Test.** "an edit that is being written goes when another device deletes its message", in `web/tests/traces.spec.ts`.

**Attacked independently.** By reading, nothing was found. An edit is dropped only if the timeline, asked for that very position, no longer has the message.
