# A restored founder took a late Entry for the current one

Bug: N38

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In the simulator, a founder was restored from before it made its group, and the group's one commit expired just as the device entered. It then asked to rejoin without end,
and its messages and wishes waited.

**Cause.** A request for epoch 0 and one for the current epoch get answers that look alike. The device took a repeated answer to the first as the answer to the second, and so stood at epoch 0,
past the commit that it had skipped.

**Fix.** A device asks for the current epoch by a number that no epoch has, which the relay already answered with the current one. The Entry repeats that number, so the two answers differ.
An earlier fix had the device correct itself when the true answer came, which left it waiting if the connection ended first.

**Cost.** An Enter and its Entry are about ten bytes longer.

**Tests.** `a_restored_founder_rejoins_though_a_late_entry_for_the_first_epoch_passed_for_the_current` and `a_restored_founder_rejoins_though_the_current_entry_is_lost_after_a_late_one`.

**Changed test.** The lying relay of `a_device_is_not_led_back_to_a_real_tree_that_holds_a_member_since_removed` now puts the new number in its Entry, as the device would otherwise ignore it. Its assertions are unchanged.

That change was checked independently. An honest relay repeats the number that was asked for, so a liar can too. Without it the device would ignore the Entry, and the test would show nothing.
