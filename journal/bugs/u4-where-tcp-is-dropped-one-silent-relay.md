# Where TCP is dropped, one silent relay costs ten minutes offline

Bug: U4

Found by: the independent test of the public interfaces at `414cbc76`.

**How it showed.** Where only UDP gets through, one relay's early silence keeps a device offline for ten minutes. It needs `nft` and `ss`.

**Cause.** QUIC was left out of every dial for ten minutes after one early silence.

**Fix.** It only loses its head start. See [one race](../decisions/neither-transport-is-left-out.md).

**Test.** `a_device_goes_back_to_quic_where_tcp_is_dropped`.
