# An entry of `push.allow_hosts` that can match nothing passes the check

Bug: U8

Found by: the independent test of the public interfaces at `414cbc76`.

**How it showed.** An entry of push.allow_hosts that can match no host passes the check, and ends all pushes.

**Cause.** Entries were compared as typed with the end of a bare host, and never checked.

**Fix.** A config whose entry is not a bare host is refused, and the error names it.

**Test.** `a_check_names_a_push_host_that_could_match_nothing`.
