# A member who was away through two restarts forgot who had gone

Bug: UO1

Found by: the independent test of the operator's tools at `3a89e705`.

**How it showed.** After the backup Cy removes Eve, or leaves. The group is restored and restarted twice before he connects. Eve reads what he sends, and his leave is undone.

**Cause.** Restrictions passed only to a group whose id binds the old one, and whose founder was still there. The name and the consent followed the whole chain.

**Fix.** They follow the relays' chain too. People may have been added in a group that he never saw, so there he removes nobody unasked: his messages wait until he has confirmed those whom he lacks.

**Tests.** `a_member_who_is_away_through_two_restarts_sends_nothing_to_somebody_who_had_gone`, `and_his_leave_holds`, and `audit/bugs/restores/uo1_a_member_away_through_two_restarts_forgets_who_had_gone.py`.
