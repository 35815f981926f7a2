# A read at the highest record number overflowed

Bug: ZB4

Found by: the independent test of the fix for [XG5](xg5-an-edges-key-acted-as-any-device.md).

**How it showed.** An edge asked for a page from record 2^64 - 1, and a relay that was built with overflow checks exited. The release build of `598afa08` had the same line, and survived.

**Cause.** A page's records were numbered by an open range, which works out the number after the one that it gives.

**Fix.** The range is closed.

**Test.** [Its script](../../audit/bugs/guards/zb4_one_read_from_an_edge_kills_a_relay.py).
