# A stampede on thin links takes twice as long over QUIC as over WebSocket

Bug: K22

Found by: the review of the project's own records at `414cbc76`.

Open: A stampede on thin links takes twice as long over QUIC as over WebSocket.

**Not reached.** No fix has been tried.

**Test.** None, as it is a matter of speed alone. [The measurement](../decisions/a-queued-dial-is-silent.md) gives its workload.
