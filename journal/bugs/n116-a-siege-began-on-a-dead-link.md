# The simulator timed a phone while a fault was still in force

Bug: N116

Found by: a run of the simulator with hostile members; by whom is not recorded.

**How it showed.** In seed 234061049887938 of `HAWSER_HARSH=gang --hostile`, a phone in an honest group had not read a message after 5 s.

**Cause.** The siege's bounds hold while no fault is in force. A fault had silenced that phone's link at 21.9 s, and the siege began at 25.2 s, since the phone believed that it was connected.
It had nothing to send, so it would have found out at its next ping, [up to 20 s later](../decisions/only-the-watched-ping-often.md). The attackers played no part. A relay's power cut leaves such links too.

**Fix.** The siege begins only when every phone has given up each link that a fault has broken. That must happen within the 90 s that recovery may take. The bounds are the same.

**Cost.** None.

**Test.** `a_siege_is_not_timed_while_an_idle_phone_is_on_a_dead_link` has both faults, and fails without the fix. At `02aa977` the seed fails without it, and passes with it, as the siege then begins at 43.1 s.

**Checked independently.** It is no easing, as no bound applies while a fault is in force. Only a fault marks a link as dead, so no attacker can put the siege off, and a phone that never gave one up would now fail the run. Its test fails with the new condition taken out.
