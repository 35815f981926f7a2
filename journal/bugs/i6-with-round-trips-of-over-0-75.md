# With round trips of over 0.75 s, catching up almost stops

Bug: I6

Found by: the independent test of stalls at `414cbc76`.

**How it showed.** On a long round trip, a returning device's window shrinks to 2 KiB, however wide its link is.

**Cause.** The receive window was what had arrived in the last 750 ms. Only one window arrives in a round trip, so on a longer one it shrank each time.

**Fix.** The horizon is at least two round trips. That figure is the lesser of the handshake's and the latest ping's, since a ping that waits behind the window would widen it without end.

**Cost.** On such a link an answer can wait for two round trips of backlog.

**Test.** `it_opens_however_long_the_round_trip_is`.
