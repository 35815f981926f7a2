# A clerk can grow every relay's memory for good

Bug: Z8

Found by: the independent test of the guards against bad input at `414cbc76`.

Open: A clerk can grow every relay's memory for good.

**How it showed.** Nothing bounds the accounts that a clerk opens, and every relay keeps them in memory for good. The daily quota is set to 16 MiB. One device opens accounts, and "cancels" 240 keys of 1,700 bytes in each.

**Not reached.** No fix has been tried.

**Test.** [`z8_a_clerk_fills_every_relay.py`](../../audit/bugs/guards/z8_a_clerk_fills_every_relay.py), expected to fail.
