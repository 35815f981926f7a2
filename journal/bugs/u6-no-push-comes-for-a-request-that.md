# No push comes for a request that was accepted on another device

Bug: U6

Found by: the independent test of the public interfaces at `414cbc76`.

Open: No push comes for a request that was accepted on another device.

**How it showed.** A request that was answered on another device never wakes a closed app that had seen it.

**Not reached.** No fix has been tried.

**Test.** [`u6_no_push_for_an_answered_request.py`](../../audit/bugs/public/u6_no_push_for_an_answered_request.py), expected to fail.
