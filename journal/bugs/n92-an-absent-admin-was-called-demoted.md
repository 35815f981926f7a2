# The demotion of an admin who had yet to be added was called already so

Bug: N92

Found by: not recorded.

**How it showed.** A founder listed an admin whom it had not added, which only the library can do. A later edit that demoted this person ended as already so, and the policy still listed them.

**Cause.** An edit names handles, and a policy names accounts. Only a member's leaf ties the two together, so the edit saw no such admin.

**Fix.** While the policy lists an admin who is not a member, the demotion of anybody who is not a member is refused. `Wish::SetPolicy` can strike such an admin off.

**Cost.** None in groups that the apps make.

**Test.** `an_admin_who_has_yet_to_be_added_is_not_said_to_be_demoted`.

**Attacked independently.** Reading the fix found nothing. An admin who leaves or is removed is struck off in the same commit, so the refusal does not arise in groups that the apps make.
