# A request is erased when its group passes to a blocked person

Bug: SP1

Found by: the simulator's check that no device leaves unasked, with `--people`.

**How it showed.** A user had an unanswered request from somebody whom she had not blocked. He was off-boarded, and a person whom she had blocked succeeded him as admin. Her devices left the group and erased its messages.

**Cause.** A group whose admins are all blocked counts as theirs, so that an accomplice cannot add her to it. That was judged again at every change, and on each new device.

**Fix.** The admins count only when the place begins, or if none of her devices has shown it as a request.

**Cost.** Blocking a group's admin no longer ends a request that somebody else has already made for it. She declines that.

**Test.** `a_request_outlasts_a_blocked_persons_becoming_its_only_admin`.
