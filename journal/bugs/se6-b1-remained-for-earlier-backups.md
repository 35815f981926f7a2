# A restore of `414cbc76`'s backups let a revoked laptop back in

Bug: SE6

Found by: the independent test of the operator's tools at `8c198bde`.

**How it showed.** Relays were upgraded from 0.1.0 to `414cbc76` with `run_dir` kept, and backed up. After the next upgrade a laptop was linked and revoked. After a restore and `resume --cancel-invitations` it enrolled again.

**Cause.** As in B1, a cold start from a membership of format 6 is taken for the upgrade itself, and voids no links. `414cbc76` left such memberships.

**Fix.** The operator's voiding, which is [now logged](se1-a-timed-out-resume-cancelled-nothing.md), counts as a restore whatever the cold start was taken for. That covers backups made under 0.1.0 too.

**Cost.** `resume --cancel-invitations` voids unused links on a running cluster as well.

**Test.** `cancelling_the_invitations_voids_the_links_too`.
