# `relay --check` missed a widened address, and a log that it could not write

Bug: N158
Found by: an independent tester of the fix of R19

**How it showed.** In two more cases than those of [R19](r19-the-check-skipped-the-directory-key.md), the check passed and the next start failed.
In one, `listen.devices` was widened to `0.0.0.0` while another program had that port on another address. In the other, root owned a part of the log's directory.

**Cause.** A port that was in use was excused if the running relay had it on any overlapping address. Permissions were checked only for `data_dir` and the archive's own folder.

**Fix.** A port is excused outright only if the relay's present address covers the new one. If the new one is wider, the check looks for other listeners in `/proc/net/tcp` and `/proc/net/tcp6`.
It also requires that its user can read and write everything in the log's directory, but for a log that was set aside, and the first level of the archive.

**Cost.** The check is stricter than a start, which only reads a few of those files, such as the log's identity. Where `/proc/net` cannot be read, a widened address passes as before. IPv6 addresses have no test.

**Tests.** `a_check_finds_a_port_that_is_taken_on_another_address_when_the_relays_own_is_widened` and `a_check_fails_if_the_relays_user_cannot_write_a_part_of_its_data` fail without the fix.

**Attacked independently** on real relays. Nothing was found.
