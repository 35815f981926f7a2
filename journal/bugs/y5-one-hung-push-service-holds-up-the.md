# One hung push service holds up the same person's other pushes

Bug: Y5

Found by: the independent test of push and the bindings at `414cbc76`.

**How it showed.** A push service that does not answer holds up the same person's pushes to a sound one.

**Cause.** A person had four permits for all services together.

**Fix.** A person has four for each service, and sixteen in all.

**Test.** `a_service_that_hangs_leaves_its_user_permits_for_others`.
