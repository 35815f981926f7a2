# A device that hears chatter stays on a link that carries nothing up

Bug: XE2

Found by: the independent test of edges, referrals and links at `598afa08`.

**How it showed.** One connection stopped carrying the device's data, and went on carrying the relay's. In a quiet group the device moved in 0.9 s. While another member wrote twice a second, a message waited 20 s, and a removal or a revocation 174 s over WebSocket and 38 s over QUIC.

**Cause.** Any frame counted as the answer to a ping, and put off the next. The only other way out was four ignored repeats, which counted only Posts, Follows and files. So a removal waited until the device's credit ran out.

**Fix.** Only an answer shows that a link works. See [the decision](../decisions/only-an-answer-shows-that-a-link-works.md).

**Measured.** In the script, with chatter, a message takes 1.2 to 1.3 s, a removal 1.7 to 1.9 s and a revocation 1.3 to 1.6 s, over both transports. A quiet group still takes 0.9 to 1.0 s.

**Tests.** `a_removal_leaves_a_link_that_carries_nothing_up_however_others_talk` and its neighbours, and `audit/bugs/signal/xe2_a_device_that_hears_chatter_stays_on_a_link_that_carries_nothing_up.py`.
