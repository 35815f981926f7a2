# `hawser start` runs on unseen once its terminal is closed

Bug: XU9

Found by: the independent test as a member of the public at `598afa08`.

**How it showed.** With its terminal closed, `hawser start` ran on unseen, and the same command failed with "Address already in use".

**Cause.** SIGHUP only renewed the certificate.

**Fix.** It stops `start` if one of its standard streams was a terminal and no longer is. Stopping on every SIGHUP would have broken `nohup`, and renewals. `hawser relay` and `edge` run on, as services.

**Test.** [The first case](../../audit/bugs/durability/xu9_start_outlives_its_terminal.py).
