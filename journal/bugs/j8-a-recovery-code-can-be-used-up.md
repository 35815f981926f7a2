# A recovery code could be used up while the lost phone stayed a member

Bug: J8, F3, K6

Found by: the independent test of the record against every promise at `414cbc76`.

**How it showed.** The new phone's link failed once the relays had logged its enrolment. The code was used, and three days later the lost phone still read, sent and removed members.

**Cause.** A recovery was two steps. The enrolment only stopped earlier devices from amending the list. Revoking them was left to the new phone, which learnt of them from Ready.

**Fix.** [A recovery is one log entry](../decisions/accounts-change-in-one-step.md), which holds the enrolment and a revocation of each earlier device. A device that an earlier release's recovery left valid is refused at its Hello.

**Cost.** One more round trip for a recovery, and a new kind of log entry (sequencer format 11). A program from an earlier release can no longer use a recovery code, and is told so.

**Test.** `wherever_the_new_phone_falls_silent_the_code_is_unused_or_the_lost_phone_is_out` and `a_list_takes_no_recovery_that_leaves_an_earlier_device_valid`.
`a_thief_who_is_quicker_than_the_new_phone_can_neither_revoke_it_nor_link_another` held back the new phone's Amendment, which no longer exists. It now holds back the signed Hello while the thief links another device.
