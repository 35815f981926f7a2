# Each change of leader renews an adder's allowance of pushes

Bug: Y8

Found by: the independent test of push and the bindings at `414cbc76`.

**How it showed.** Each change of leader gives one adder eight more pushes to a sleeping device.

**Cause.** The allowance was only in the leader's memory.

**Fix.** A leader rebuilds it from the times of the pushes that the log shows.

**Test.** `a_new_leader_gives_an_adder_no_new_allowance`.
