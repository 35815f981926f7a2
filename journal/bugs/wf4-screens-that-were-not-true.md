# Six screens of the web app were not true

Bug: WF4, WF7, WF8, WF10, WF11, WF13

Found by: a trial of the web app at `f1688e7b`. Nothing was lost.

| | How it showed | Cause | Fix |
|---|---|---|---|
| WF4 | With every relay hung, no banner came in 91 s, and no message could be corrected or cancelled | A link is kept until another answers, and a kept link counted as a connection | 5 s after a probe is overdue, no relay counts as serving and nothing more is posted, in every app. The link is still kept, as it may only be slow. A message that was posted before then has left, and cannot be taken back. |
| WF7 | A reply during a backlog was nowhere in view | The view stops following rather than push out an unseen message | After a send it follows the backlog. What passes stays unread, and starts no lifetime. |
| WF8 | The last search's hits stood under new words | A query keeps its last answer until the next comes | Each search has its own component |
| WF10 | "You are mentioned" outlasted reading the mention | It went by the read mark, which a jump does not move | The app notes how far mentions have been seen |
| WF11 | A tab that had lost the device still showed its draft after an erasure | No tab told the others | The tab that finds no device tells them |
| WF13 | A revoked phone said "not connected", and offered to link and revoke | The screen went only by the connection | It has a screen of its own |

Also fixed: an edit that changes nothing is not sent, Back from a hit of a group's search returns to the hits, the toast of a wrong passcode goes with the right one, and choosing a member to add says that she is one.

**Tests.** `web/tests/screens.spec.ts`, and `a_long_silent_relay_is_not_shown_as_serving_and_is_posted_nothing_new`.
