# `relay --check` passes a `data_dir` that links to an unmounted volume

Bug: U12

Found by: the independent test of the public interfaces at `414cbc76`.

**How it showed.** `relay --check` passes a `data_dir` that links to an unmounted volume.

**Cause.** The check took a link that leads nowhere for a folder that could be made.

**Fix.** One function checks `data_dir`, its archive and its log, for both the check and the start. It names a link and its missing target, or a folder that this user cannot write.

**Test.** `a_link_to_a_volume_that_is_not_mounted_fails_the_check_and_the_start_by_name`.
