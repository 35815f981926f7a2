# A device in use can expire while the cluster's time lags

Bug: XK3

Found by: the independent test of keys and clocks at `598afa08`. What follows is of that commit.

Open: A device in use can expire while the cluster's time lags.

`xk3_a_device_in_use_expires_while_the_time_lags.py`. **Loss of the device, of its seats and of what it had not fetched. Ordinary fault, with a short `--valid-for`.** This is the untried half of KL15.

- **Steps.** Ben's phone has a term of five days. The relays are stopped for a weekend, with no reboot, so the leap waits for `confirm-time`. On day 3 Ben sends a message. The operator then confirms the time. On day 6 Ben connects.
- **Expected.** He renewed on day 3, as less than half of his term was left. He does if the operator confirms a moment before he connects.
- **Got.** Exit 3: "device … has expired". He needs a new invitation, and never gets Ana's message of day 3.
- **Runs.** 3 of 3, and once more with a term of 14 days. The control held every time.
- **Promise.** D36: "A device in use never runs out". `hawser help invite`: "It renews for this time whenever it connects with less than half left". docs/operations.md says that during a lag "things expire late".
- **Cause (read).** Renewal is due by the log's time (`crates/device/src/account.rs:276`), and the relay refuses it earlier (`crates/protocol/src/account/rules.rs:153`).
  Expiry is by the time once that has leapt (`crates/sequencer/src/sequencer/devices.rs:168`). History allows for the logged doubt, and terms do not. With the default term of two years it would take a lag of about a year.
- **Rule.** Whatever runs out by the log's time allows for a logged doubt, as history does.

**Fix.** None has been built. The rule for history does not carry over, as that is the leader's choice alone, while every device checks a list's terms by the entries' dates (`crates/protocol/src/account/rules.rs`). A leader that put the expiry off would still have the renewal refused. An offered clock can no longer end a term, so it takes `confirm-time`.

**Test.** `audit/bugs/membership/xk3_a_device_in_use_expires_while_the_time_lags.py`, expected to fail.
