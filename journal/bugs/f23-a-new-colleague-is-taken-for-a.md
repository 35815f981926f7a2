# A new colleague is taken for a stranger

Bug: F23

Found by: the independent test of the leads from a review of the design at `414cbc76`.

**How it showed.** A device returned to a long backlog in which one member had left and another had come. The first one's new groups were ordinary, and the second's were requests.

**Cause.** Offers come before backlogs, so they were judged by old rosters, and the first verdict stood.

**Fix.** Such a verdict is provisional. It is reached again once the accepted groups have been read, and only then is a group recorded as kept.

**Cost.** A former contact's groups may have been joined by then, beyond the eight of a stranger. They count against the quota from then on. Holding all new groups back behind a backlog would have delayed honest ones.

**Test.** `who_is_a_contact_is_judged_once_the_accepted_groups_have_been_read`.
