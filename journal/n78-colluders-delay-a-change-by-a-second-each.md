# Colluders delay another member's change by a second each

Bug: N78

Open: Several hostile members who act together can delay another member's addition or key change by about a second each, and so by over 10 s, though they cannot delay a removal in that way.

**How it showed.** In seed 97000796 of `HAWSER_HARSH=gang --hostile`, an admin's addition waited for over 10 s while hostile devices rejoined one after another.

**Cause.** People take turns in order, and each rejoin pauses the group for a second so that senders are heard. So everybody who is ahead in the queue can cost a second. In that seed the admin went through the queue
twice. Its turns in between came with removals, and did not carry the addition. We did not confirm why.

**What has been tried.** Nothing yet. A member whose turn could carry only removals might keep its place, and a rejoin that nobody has asked for as one might go behind other changes.

**Test.** `colluders_who_rejoin_on_ordinary_turns_delay_a_change_by_under_ten_seconds` is an expected failure. It has 19 colluders, so that one pass through the queue is enough.
