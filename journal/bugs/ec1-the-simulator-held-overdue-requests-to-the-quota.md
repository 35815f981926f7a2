# The simulator held overdue requests to the quota

Bug: EC1

Found by: a soak of the simulator with hostile members, in seed 157135970249870 of 300.

**How it showed.** The check of P16 failed, as a phone had joined 17 strangers' groups.

**Cause.** The check was out of date. Twenty days had passed in that run, and since [M17](m17-a-paused-request-loses-messages.md) a device opens requests that have waited for 15, so that it loses none. Seed 182826417146280 met the other exception: eight times as many are joined after a day.

**Fix.** The quota is checked until one of the phone's requests is 15 days old, and allows for that after a day, which is what SECURITY.md promises.

**Test.** That seed, with `--hostile`.
