# A voiding that is dated ahead refuses new invitations

Bug: EE3

Found by: the independent test of the last fixes at `95ca3a0f`.

Open: If the relays' clocks are ahead during an `admin resume --cancel-invitations` that does not finish, new invitations are refused until you repeat it or restart each relay.

**Cause.** The fix of [HE2](he2-a-voiding-had-the-wrong-date.md) corrects the date that is logged, but each node also goes by the one in its memory.

**Not reached.** To lower that to the cluster's time could bring back HE8, in which the cluster's time is the wrong one.

**Test.** [`ee3_he2_remains_with_several_shards.py`](../../audit/bugs/restores/ee3_he2_remains_with_several_shards.py), expected to fail.
