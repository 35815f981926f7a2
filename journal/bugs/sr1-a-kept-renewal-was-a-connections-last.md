# A renewal that was kept for a lag was its connection's last

Bug: SR1

Found by: the independent test of the fixes to restores and clocks.

**How it showed.** A device with a term of 30 s stays connected while the time lags, and expires.

**Cause.** [XK3](xk3-a-device-in-use-can-expire-while-the-clusters.md)'s fix answers with a refusal, and a device that is refused a renewal makes no other on that connection.

**Fix.** That answer only ends its allowing for the lag.

**Test.** `a_device_that_stays_connected_while_the_time_lags_goes_on_renewing`.
