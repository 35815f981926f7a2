# The record's checker crashed on earlier reactions

Bug: UW6

Found by: the independent test of the clients, with `SEED=7701 SECS=150 PEOPLE=8 NODES=3 WITH=restore,twins audit/bugs/record/load.py`.

**How it showed.** It ended in a TypeError, so the record was not judged. Past that, it called earlier history a leak.

**Cause.** It was older than earlier history, whose reactions have no device, whose messages have their latest words, and whose epochs are from before the device's seat.

**Fix.** It holds that history to [rules of its own](../runs/the-long-checks.md#checks-that-were-wrong-and-were-replaced).

**Test.** That command. Its record, with 2,106 earlier entries, holds.
