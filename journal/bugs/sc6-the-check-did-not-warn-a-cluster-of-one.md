# `relay --check` did not warn a cluster of one

Bug: SC6

Found by: the independent test of the operator's tools at `e8b29c23`.

**How it showed.** The check of a lone relay gave no warning, and after a reboot the relay waited for `resume`.

**Cause.** The warning was given only if another node was impaired.

**Fix.** The check warns a lone relay whose settings make it wait after a reboot, whether or not it is running.

A lone relay now [starts by itself](../decisions/a-power-cut-ends-by-itself.md), so the warning has gone.

**Test.** `after_a_power_cut_only_earlier_invitations_wait_for_the_operator`.
