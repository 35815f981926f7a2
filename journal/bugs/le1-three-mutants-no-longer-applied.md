# Three of the four mutants no longer applied

Bug: LE1

Found by: the project's own checks at `8c198bde`.

**Cause.** Fixes had changed the lines around their patches, and nothing quick noticed. So `make mutants` could not run.

**Fix.** The patches take out the same lines, and have no context.

**Test.** `what_a_mutant_takes_out_is_in_its_file_once`.
