# The upgrade filled disks of the advised size

Bug: HD2, ED5

Found by: the independent test of the fixes at `e6414bd8`.

Open: History grows to between 47 and 62 days after an upgrade, so disks of the size that an earlier release advised can come to refuse files, and then messages; nothing is lost.

**How it showed.** At a steady rate, files were refused 24 days after an upgrade, and messages after 30.

**Cause.** [SD4's fix](sd4-an-upgrade-held-no-paused-request.md) held all history for 31 days, so it grew to 62.

**Fix.** Once files are refused, the upgrade holds only what any device's paused request does, which makes 47 days. `hawser size` allows for that. Disks that an earlier release's sizes left barely enough can still fill, and the changelog says to check them.

**Test.** `it_holds_those_four_weeks_even_on_disks_that_are_filling` shows that older history goes. In [`hd2_an_upgrade_fills_the_disks.py`](../../audit/bugs/releases/hd2_an_upgrade_fills_the_disks.py), which is expected to fail, messages now go on, but status says that files are refused (ED5).

**Proof,** that the rest cannot give way without a loss. A device may have paused a request 15 days before the upgrade, connected on its day, and return 30 days later. Those messages are promised ([FC1](fc1-a-paused-request-expired-during-an-absence.md)).
The relays' stored data is the same whether or not there is such a device, in any group, so they must keep all 47 days. On disks without that room something must be refused, and a file's sender is told so.
