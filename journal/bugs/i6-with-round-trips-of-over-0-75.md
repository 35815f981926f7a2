# With round trips of over 0.75 s, catching up almost stops

Bug: I6

Found by: the independent test of stalls at `414cbc76`.

Open: With round trips of over 0.75 s, catching up almost stops.

**How it showed.** On a long round trip, a returning device's window shrinks to 2 KiB, however wide its link is.

**Not reached.** No fix has been tried.

**Test.** [`i6_the_window_collapses_on_a_long_round_trip.py`](../../audit/bugs/stalls/i6_the_window_collapses_on_a_long_round_trip.py), expected to fail.
