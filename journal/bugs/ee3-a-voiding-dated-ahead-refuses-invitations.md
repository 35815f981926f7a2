# A voiding that is dated ahead refuses new invitations

Bug: EE3

Found by: the independent test of the last fixes at `95ca3a0f`.

**How it showed.** If the relays' clocks were ahead during an `admin resume --cancel-invitations` that did not finish, new invitations were refused until it was repeated.

**Cause.** The fix of [HE2](he2-a-voiding-had-the-wrong-date.md) corrected the date that is logged, but each node also went by the one in its memory.

**Fix.** That date is gone. Every cold start now logs [a hold](../decisions/a-power-cut-ends-by-itself.md), which any later `resume` ends, by the operator's clock.

**Test.** `clocks_that_are_ahead_at_a_cold_start_refuse_no_later_invitation`, on real relays, with a rolling restart.
