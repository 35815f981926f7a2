# A decline misses a device that is being seated

Bug: BK5

Found by: [the independent test of blocks](../runs/trying-to-break-blocks.md), twice.

Open: If a device that you have just enrolled is seated while you decline a request, it keeps that request until you decline it there; nothing is lost.

**Cause.** The decline's Removal names the devices that were seated at the last epoch that the decliner knew.

**Not tried.** Naming her account could also end a contact's later addition, which is a loss.

**Test.** [`bk5_a_decline_misses_a_device_that_is_due.py`](../../audit/bugs/carrying/bk5_a_decline_misses_a_device_that_is_due.py), which is a race.
