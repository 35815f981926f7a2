# A group that the backup lacked never froze if its stamp had no tag

Bug: ZA5

Found by: the independent test of the fixes to rollbacks and restores.

**How it showed.** As [XO9](xo9-groups-never-froze-under-a-slow-clock.md), for a member who had entered under 0.2.0 and read nothing since.

**Cause.** A stamp with no tag was believed outside an interval, and the step by which a restore moves the time on leaves none.

**Fix.** Any stamp from before a restore began is lost.

**Test.** `a_stamp_without_a_tag_is_refused_if_it_is_from_before_a_restore`, and its script in `audit/bugs/restores`.
