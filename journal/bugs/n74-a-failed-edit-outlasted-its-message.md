# The words of an edit that failed outlasted their message

Bug: N74

Found by: reading; by whom is not recorded.

**How it showed.** It was found by reading. If an edit was refused, or its outcome was unknown, its words stayed on the device's disk for good, although the message that it was for
had disappeared or been deleted. An edit usually repeats most of its message. The web app never showed those words, so its user could not know that they were there.

**Cause.** A notice of failure keeps its payload. [A21](a21-deleted-words-stayed-in-the-browser.md) erased that only for a text with a lifetime, and an edit carries none.

**Fix.** A conversation keeps no words of a failed edit. A browser never saves them in its history, and the command line erases them when it next erases deleted messages.

**Cost.** After that, the command line's `read` shows the failure without the words.

A browser now [keeps them for as long as their message lasts](../decisions/finding-what-woke-you.md).

**Test.** `an_edit_that_failed_does_not_outlast_its_message`.

Checked independently, by reading: no entry, segment or summary keeps a failed edit's words, in a browser or on the command line. They did have another way to stay, as a browser's draft, which is [N99](n99-an-edit-outlasted-its-message-as-a-draft.md).
