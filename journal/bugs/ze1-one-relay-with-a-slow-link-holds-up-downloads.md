# One relay with a slow link holds up downloads that the others could serve at once

Bug: ZE1

Found by: the independent test of the fixes that followed `598afa08`.

Open: One relay with a slow link holds up downloads that the others could serve at once.

**Steps.** Of nine relays on default settings, one can send only 1.5 Mbit/s. Three people save files of 20 MiB, and a fourth saves small photos. The control pauses that relay instead. The cause, and whether `598afa08` has it, are not recorded.

**Fix.** None has been tried.

**Test.** `audit/bugs/durability/ze1_one_slow_relay_holds_up_every_download.py`, expected to fail.
