# A browser can delete a device when its disk is full, or lose words if it is killed just after Send

Bug: KA11

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A browser can delete a device when its disk is full, or lose words if it is killed just after Send.

- **What.** Firefox can delete a whole device on a full disk. Chromium can evict one. Killing the browser just after Send loses the words
- **Harm.** Loss
- **Recorded in.** `bugs/wf16-…:22-31`, `decisions/the-page-logs-its-words.md:22`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
