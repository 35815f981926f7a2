# One false report can keep people out of a restarted group, or stop its restart

Bug: KA21

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: One false report can keep people out of a restarted group, or stop its restart.

- **What.** One false report can keep people out of a restarted group, or stop its restart
- **Harm.** Hang
- **Recorded in.** The same entry, line 26. No guide
- **Evidence.** Inferred

**Why it stays.** A member says that a later epoch lacks the admin. If that is true, a device which can never answer may have removed her, and then everybody else holds the same bytes as if it were false. Believing the admin lets a removed admin take the group, so the restart is refused. The remedy is a new group by hand. A false report lets nobody in.

**Attempt.** With [only admins' rolls believed](../tried/believe-only-admins-rolls.patch), the admin was no longer refused. But the test's bytes are also those of a true report, so it shows a removed admin being given the group. Two tests of what reports may add failed too, as other witnesses' rolls were dropped. It was not kept.

**Test.** `a_members_false_roll_does_not_stop_a_restart` is expected to fail. It used to fail without the lie too, so it now has a control.
