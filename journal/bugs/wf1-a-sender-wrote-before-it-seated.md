# A sender wrote before it seated people who had enrolled

Bug: WF1, WF5

Found by: trials of `f1688e7b` as a customer, and of its web app.

**How it showed.** After a roster, none of 200 workers got a notice that the clerk sent on her return, and `send` exited with 0. A recovered phone missed messages in the same way. Meanwhile those phones said "No groups yet".
A bot that was due in 50 groups had 19, 35, 35 and then 50 of them, after four runs of the clerk's `status`.

**Cause.** Seating was a chore that nothing waited for. A member learnt that it was wanted from its own message, once that had been taken. One that only looked in offered for one epoch, and gave up at its first retry.

**Fix.** [The gate refuses the message](../decisions/seating-comes-before-sending.md), and its sender seats first. A command stays until the leader says that nobody is left. The relay tells a phone which groups owe it a seat.

**Tests.** `roll/seating_first.rs` in the client's tests, the last two in the sequencer's `lag.rs`, `seating.rs` on real relays, and `recovery.spec.ts` in the browser. The simulator's `--people` runs check the rule under faults.
