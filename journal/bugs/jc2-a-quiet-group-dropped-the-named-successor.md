# A quiet group dropped the named successor

Bug: JC2

Found by: the independent check of the record at `e8b29c23`.

**How it showed.** If several admins or heirs went before any member connected, somebody other than the last named successor became the admin.

**Cause.** The leader put off only the endings of those whom a present admin had named. All other departures went into one commit, which makes one successor.

**Fix.** While any closure names a successor, a commit ends with the first admin to go. The rest is divided again under the policy that results.

**Cost.** A commit for each admin in the chain. Leaves still count as coming before closures, as the departure does not record their order.

**Test.** `the_last_named_successor_is_the_admin_whatever_has_piled_up`.
