# Old images of the relays whose clocks went back too can start a second cluster

Bug: KA6

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: Old images of the relays whose clocks went back too can start a second cluster.

- **What.** Old images can still start a second cluster. They start if their clocks went back too, and a device whose clock went back as far cannot tell. They also do with `list_lifetime_s = 0`, and on loopback, where lists never expire. Every growth past the cap now rests on the operator's promise
- **Harm.** Fork, leak
- **Recorded in.** `bugs/cs3-…:31`, `decisions/a-power-cut-ends-by-itself.md:23,41`. Guide: `docs/operations.md:183`
- **Evidence.** Read, for the setting: `crates/cluster/tests/cluster/scenarios/cold_starts.rs:82` expects the fork. The rest is inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
