# A mute that is given offline on a wrong clock can win over a later one

Bug: MC1

Found by: the simulator's scene of preferences, in 3 of 24 seeds.

Open: A mute that is given on a wrong clock, before the device has reached a relay, can win over a later choice on another device.

**Cause.** A choice was dated by its device's clock. A sibling dates its own after every choice that it has heard of, so this takes two that cross.

**Fix.** A choice is dated by the relays' clock, if the device has learnt that since it started. Otherwise it would have to be dated again, and kept from siblings until then. That has not been tried.

**Test.** `marks_pass_only_what_was_shown_and_choices_outlast_groups_whatever_fails` shows it in a few seeds beyond its usual four, with `SEEDS=0..24`.
