# A stranger's devices overtook a rejoin of the stranger's group

Bug: N198

Found by: a soak of the simulator on the last code, run by the authors.

Open: In a group that a stranger has founded with many devices of its own, those can keep your device from getting keys for over 10 s; nothing was seen to be lost.

**How it showed.** Hostile seed 278475788830459 fails P16, as the only one of 600. An attacker founded a group with over 30 devices of its own and one honest phone, which had no keys there. The phone waited for over 10 s to rejoin.

**Cause.** It was traced only in part. One of the attacker's devices had been revoked, so a removal was waiting. The phone was given a turn to rejoin in three epochs running, and each time another of the attacker's devices rejoined first.
We did not find out why they could while that turn lasted. It resembles [N78](n78-colluders-delay-a-change-by-a-second-each.md).

**Why it is not fixed.** It was found too late, and no fix was tried. The check was not eased.

**Test.** `a_strangers_devices_delay_a_rejoin_of_its_group_by_under_ten_seconds` replays that seed, and is expected to fail.
