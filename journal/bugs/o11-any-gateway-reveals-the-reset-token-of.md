# Any gateway reveals the reset token of another's QUIC connection

Bug: O11

Found by: the independent test of what lies outside the product at `414cbc76`.

Open: Any gateway reveals the reset token of another's QUIC connection.

**Not reached.** No fix has been tried.

**Test.** None yet.
