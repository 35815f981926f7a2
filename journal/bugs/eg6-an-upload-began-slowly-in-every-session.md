# An upload began slowly in every session

Bug: EG6

Found by: [the independent check of edges](../runs/checking-the-promises-with-edges.md).

**How it shows.** At a round trip of 300 ms, 6 MiB had not gone up in 60 s through an edge that changed relay every 4 s.

**Cause.** It had not stalled: 33 requests in each of 15 sessions are about the 384 slices that it needed. Every Challenge set the flight back to two slices, and it takes several round trips to grow.

**Fix.** A new session on the same link keeps the flight's size. A download still begins slowly, as its slices come by way of the new relay.

**Test.** `an_upload_keeps_its_pace_while_its_edge_keeps_changing_relay`. With a new session every 2 s, that upload takes two of them, where it took eight.
