# `hawser start` runs on unseen once its terminal is closed

Bug: XU9

Found by: the independent test as a member of the public at `598afa08`. What follows is of that commit.

Open: `hawser start` runs on unseen once its terminal is closed.

- **Steps.** Close the terminal of `hawser start`. It runs on unseen, and the same command fails with "Address already in use"
- **Promise.** R169
- **Cause.** SIGHUP only renews the certificate (cli/src/relay.rs:139)
- **Rule.** `start` stops on SIGHUP

**Fix.** None has been tried.

**Test.** `audit/bugs/durability/xu9_start_outlives_its_terminal.py`, expected to fail.
