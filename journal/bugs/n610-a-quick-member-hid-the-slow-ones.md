# A member on a quick link hid those on slow ones

Bug: N610

Found by: [`make soak`](../runs/the-suites-at-0-2-0.md), in about one seed of 2,500.

Fixed: only the first query of a search passes over members on slow links.

**How it showed.** A device left a group of two, and its leave was logged. The other was online and up to date for the remaining 90 s, and was never given a turn. Nothing was lost.

**Cause.** A leader that needs a committer asks each gateway who is online. Since `af27f17f`, a gateway named members with a round trip of over 120 ms only if it had no other.
But it cannot know who is of use. Here its one quick member was the leaver. So could be the target of a removal, a member that may not add others, or one that never answers.

| Option | Why not (none was built) |
|---|---|
| Fill up the sample with slow members | A small group would lose the preference, and enough useless quick members would still hide them. |
| Name a slow member by chance | Queries thin out, so some removals would wait for over 10 s. |
| Tell the leader who is slow | Five kinds of search would each have to rank them. |

**Cost.** A slow member may get a turn 300 ms into a search. Repair makes no such search, and still prefers quick members.

**Test.** `a_member_on_a_slow_link_commits_the_leave_of_a_quick_one_that_stays_online` fails without the fix.
