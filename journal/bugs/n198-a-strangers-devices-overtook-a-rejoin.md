# A stranger's devices overtook a rejoin of the stranger's group

Bug: N198

Found by: a soak of the simulator on the last code, run by the authors.

Open: In a group that a stranger has founded with many devices of its own, those can keep your device from getting keys for over 10 s; nothing was seen to be lost.

**How it showed.** Hostile seed 278475788830459 fails P16, as the only one of 600. An attacker founded a group with over 30 devices of its own and one honest phone, which had no keys there. The phone waited for over 10 s to rejoin.

**Cause.** It was traced only in part. One of the attacker's devices had been revoked, so a removal was waiting. The phone was given a turn to rejoin in three epochs running, and each time another of the attacker's devices rejoined first.
We did not find out why they could while that turn lasted. It resembles [N78](n78-colluders-delay-a-change-by-a-second-each.md).

**Why it is not fixed.** It was found too late, and no fix was tried. The check was not eased.

**Test.** That seed was replayed as an expected failure, until a change to the client took it elsewhere. None of the next 900 showed the bug.
So `strangers_delay_a_rejoin_while_a_removal_waits_by_under_ten_seconds` builds the scene on a sequencer, and is expected to fail: a phone that needs half a second is overtaken in
every epoch while a removal waits, and gets in if none does. It takes six strangers. With eight devices of one stranger the phone got in, so this may not be the seed's whole cause.
