# A device could wait for records that its relay would never send

Bug: SL5

Found by: reading the gateway's feed and the device's following, after the peak had left 134 deliveries owed. Neither case was seen in a run, and either ended with the connection.

**A read that keeps failing.** A gateway repeated it for ever and answered pings meanwhile. A device that has its Head runs no timer, and one that fell behind later does not know. Now those who have waited 5 s for such a read are referred to another relay, 32 a second at most from each gateway.

**A stale Head.** A device that followed twice, with an Unfollow or a Gap between, could take the first Follow's Head for the second's. If the relay then put the second off, the device ignored that, and believed that it was following. Now that refusal voids the Head.

**What held.** Credit is charged alike at both ends. A snapshot sheds every session, so no channel keeps an old head. Every change that frees a session also schedules it. A read that is lost is repeated after 10 s.

**Tests.** `a_device_whose_history_cannot_be_read_here_is_sent_elsewhere` and `a_follow_that_is_put_off_is_repeated_although_a_head_has_come`.
