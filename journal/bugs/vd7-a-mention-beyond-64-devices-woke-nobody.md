# A mention beyond the 64th device woke nobody in a muted group

Bug: VD7

Found by: the independent test of the clients at `5af2dfa2`.

**How it showed.** A rota mentioned 33 people with two devices each, and one of them got no push.

**Cause.** A Post could list 64 devices, and the sender dropped the rest.

**Fix.** It may list a whole group. Each device counts as 16 bytes against the sender's rate.

**Cost.** A member can wake everybody in a muted group with one message, where that took one for each 64 devices. It is still once a minute for each.

**Test.** `the_last_of_seventy_people_who_are_mentioned_is_woken`.
