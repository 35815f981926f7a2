# A succession is committed in order

**The problem.** In a quiet group, departures pile up and one commit carries them all. Who succeeded the last admin then depended on whether a member had connected in between:
[G2](../bugs/g2-admin-offboard-successor-can-drop-the-successor.md), [SA3](../bugs/sa3-a-named-successor-who-recovers-her-phone.md) and [N310](../bugs/n310-a-successor-could-not-be-removed.md).

**The rule.** The leader divides the warrants into turns so that the outcome is as if one had. An admin's leave follows the other Removals. While any closure names a successor, [a commit ends with the first admin to go](../bugs/jc2-a-quiet-group-dropped-the-named-successor.md), and the endings of a named successor's devices wait for the commit after her succession.

**The other option** was to let a successor with no leaf succeed, and to follow closures from heir to heir. That changes how members judge a commit, so old logs would have needed a mark to keep their verdicts.
A commit could already leave departures to the next, and the group takes no message between the two, so ordering needed no new rule for members. It costs a commit for each admin who goes.
