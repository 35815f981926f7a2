# Where TCP is dropped, one silent relay costs ten minutes offline

Bug: U4

Found by: the independent test of the public interfaces at `414cbc76`.

Open: Where TCP is dropped, one silent relay costs ten minutes offline.

**How it showed.** Where only UDP gets through, one relay's early silence keeps a device offline for ten minutes. It needs `nft` and `ss`.

**Not reached.** No fix has been tried.

**Test.** [`u4_quic_is_given_up_where_tcp_is_dropped.py`](../../audit/bugs/public/u4_quic_is_given_up_where_tcp_is_dropped.py), expected to fail.
