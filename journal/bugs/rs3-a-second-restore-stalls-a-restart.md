# A second restore of one backup stalls a restart

Bug: RS3

Found by: [the check of the final code](../runs/checking-the-promises-on-the-final-code.md).

**Cause.** A device that has entered a group's successor no longer follows the old group or reports on it. The second restore has forgotten that successor, and takes the device for a witness that has yet to answer.

**Fix.** She answers with the roll of the conversation's last group, as the old one would bring back whoever has gone since. She also asks for the id that was used, so the relays link the two again after their usual checks. The other admin is told that the group has been restarted, and its successor is what is restarted next.
A device that has left the successor, and was no admin there, has no roll to give. It is named, and the restarter can confirm without it.

**Tests.** `a_second_restore_of_one_backup_learns_of_the_restart_that_it_has_lost`, and [`rs3_a_second_restore_stalls_a_restart.py`](../../audit/bugs/membership/rs3_a_second_restore_stalls_a_restart.py).
