# An entry of `push.allow_hosts` that can match nothing passes the check

Bug: U8

Found by: the independent test of the public interfaces at `414cbc76`.

Open: An entry of `push.allow_hosts` that can match nothing passes the check.

**How it showed.** An entry of push.allow_hosts that can match no host passes the check, and ends all pushes.

**Not reached.** No fix has been tried.

**Test.** [`u8_allow_hosts_matches_nothing.py`](../../audit/bugs/public/u8_allow_hosts_matches_nothing.py), expected to fail.
