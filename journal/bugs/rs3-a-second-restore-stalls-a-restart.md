# A second restore of one backup stalls a restart

Bug: RS3

Found by: [the check of the final code](../runs/checking-the-promises-on-the-final-code.md).

Open: If one backup is restored twice, an admin's restart waits for another who restarted that group after the first restore, though she connects.

**Cause.** A device that has entered a group's successor no longer follows the old group or reports on it. The second restore has forgotten that successor, and takes the device for a witness that has yet to answer.

**Not tried.** The device could answer from the record of its restart. Revoking it should end the wait, and so should a new group made by hand.

**Test.** [`rs3_a_second_restore_stalls_a_restart.py`](../../audit/bugs/membership/rs3_a_second_restore_stalls_a_restart.py), expected to fail.
