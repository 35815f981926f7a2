# A restored founder took a late Entry for the current one

Bug: N38

**How it showed.** In the simulator, a founder was restored from before it made its group, and the group's one commit expired just as the device entered. It then asked to rejoin without end,
and its messages and wishes waited.

**Cause.** A request for epoch 0 and one for the current epoch get answers that look alike. The device took a repeated answer to the first as the answer to the second, and so stood at epoch 0,
past the commit that it had skipped.

**Fix.** A device at epoch 0 that has no keys and has skipped records heeds the true answer when that comes. It shows the skipped commit, and the device goes on as after any such gap.

**Cost.** None. It relies on the true answer, so a link that ends between the two still leaves the device waiting.

Open: A group's founder that is restored from before it made the group can be left unable to rejoin, if the group's key changes expire just as it enters and its connection ends between two particular answers.

**Tests.** `a_restored_founder_rejoins_though_a_late_entry_for_the_first_epoch_passed_for_the_current`. The expected failure is `a_restored_founder_rejoins_though_the_current_entry_is_lost_after_a_late_one`.
