# A lost edge silences a group for a phone that subscribed while asleep

Bug: XE1

Found by: the independent test of edges at `598afa08`. What follows is of that commit.

Open: A lost edge silences a group for a phone that subscribed while asleep.

**Harm:** broken promise: pushes are lost until the phone next connects. **Takes:** an ordinary fault, in the connection on which a sleeping app first subscribes. By its code, the web app does so when it renews a dropped subscription in a hidden tab.

**Steps.** A phone on an edge sends its first PushReport with `awake` off. It is pushed a message, and reads it on that connection. The edge is killed. Another message is sent 8 s later.

**Expected:** a second push. **Got:** none in 30 s. Three runs of three. It comes if the phone closes the connection, if it had subscribed on an earlier one, or if it was on a relay that is killed.

**Promise:** crates/protocol/proto/README.md, Push: once, until it is next awake or ends a connection. R44: a sleeping device is still pushed to after its edge dies.

**Cause** (read, and the controls agree): the feeder owes a Sleep only after a report that says `awake` (crates/relay/src/edge/served.rs:329). The gateway owes one after any report (gateway/requests.rs:143). The relay lives on, so UW1's rule does not apply either.

**Rule:** the feeder and the gateway share one rule for owing a Sleep.

**Fix.** None has been tried.

**Test.** `audit/bugs/edges/xe1_a_lost_edge_silences_a_group_for_a_phone_that_subscribed_asleep.py`, expected to fail.
