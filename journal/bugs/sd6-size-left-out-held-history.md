# `hawser size` left out held history and key history

Bug: SD6

Found by: the independent test of the operator's tools at `5af2dfa2`.

**How it showed.** It advised disks of 4.88 TB. By its own arithmetic, the 47 days that a large federation keeps took 4.91 TB with no node lost.

**Cause.** It had its own copy of how long history is kept, which the fixes for [FC1](fc1-a-paused-request-expired-during-an-absence.md) and [M2](m2-one-expired-record-cost-all-the-rest.md) had outdated.

**Fix.** It takes the longest hold from the protocol's own rule, and counts [key history](../decisions/key-history-outlasts-messages.md) at 20 KB a day for each device.
That figure is not measured. The load model gives two million devices 0.5 TB of commits a month, and 3.5 GB of trees. Trees add at most as much as the commits, and two copies a day.

**Cost.** The advised disks are over twice as large.

**Test.** `sizes_allow_for_held_history_and_key_history`.
