# Repeating a roster undid a removal

Bug: K7

Found by: the independent test of the leads from a review at `414cbc76`.

Somebody whom an admin had removed was still in the file, and the next run added her again.

**Cause.** The plan added every row that was not a member.

**Fix.** A roster adds nobody whom the group's history shows coming or going. The row is reported, and `hawser add` brings her back. A device whose history begins late cannot tell, so it adds only accounts that were opened since.

**Cost.** On a clerk's new phone, older accounts must be added by `hawser add`. The test of a killed roster had required the old behaviour, and now requires the new.

**Tests.** `no_run_undoes_a_removal` and `a_roster_on_the_clerks_new_phone_undoes_no_removal_and_adds_new_workers`.
