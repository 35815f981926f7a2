# A device drops an admin's deletion that no admin sent

**The problem.** Only a message's sender could delete it, so an admin could remove a spammer but not the spam. All readers must agree on which deletions count, including one
that reads a month later, when the admins are others. A [conversation](conversations-are-folds.md) is a function of stored entries, which say nothing of roles.

| Option, weighed on paper | Why not |
|---|---|
| The conversation follows the policy's changes | It is folded a segment, or a single message, at a time, and a newcomer's timeline has no first policy. |
| Each stored message notes its sender's role | It changes the layout of every stored entry. |
| The timeline's writer asks the device who is an admin | A batch may span a demotion, so readers would disagree. |
| **The deletion says `as_admin`, and the device drops it as it decrypts, unless its sender is one** | Chosen |

A change of admins closes the message window, so the policy when a message is logged is that of its epoch. A message that poison delays keeps its sender's role, in the byte that held `may_rename`.

**A wrong guess.** We first meant to use `may_rename` itself. In a group with no admins everybody has that right, so a member's deletion would have counted only for those who read it late.

An admin who is demoted while her deletion is queued sends a blank in its place, and is told. Otherwise she alone would see the message gone.
