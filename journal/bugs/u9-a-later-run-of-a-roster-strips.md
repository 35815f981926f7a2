# A later run of a roster stripped its links

Bug: U9

Found by: the independent test of the public interfaces at `414cbc76`.

A run without `--app` rewrote the file of invitations with no links, and one with `--app` and nothing to do did not bring them back.

**Cause.** The file was written from this run's option alone, and only if somebody was invited.

**Fix.** The file keeps the app that its links have, and any run with `--app` writes it.

**Test.** `a_rosters_links_outlast_a_run_without_the_app_and_any_run_can_add_them`.
