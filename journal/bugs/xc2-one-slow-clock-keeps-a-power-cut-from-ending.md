# One slow clock keeps a power cut from ending, and `admin status` blames the disks

Bug: XC2

Found by: the independent test of the core at `598afa08`. What follows is of that commit.

- **Harm:** broken promise. The whole cluster stalls, and nothing is lost.
- **It takes:** an ordinary fault. A power cut, while one relay's clock is behind by more than the outage.
- **Script:** `xc2_one_slow_clock_keeps_a_power_cut_from_ending.py`.

**Steps.** Of five relays, one has a clock that is 10 minutes slow. All works. Cut the power to all for 5 s.

**Expected.** Messages go on seconds after the last relay is back. "Nodes go by a majority" of the clocks.

**Got.** No shard has a leader after 45 s. Every node says "relays have restarted, and their disks may be old backups". `admin status` names no clock and no node.

**Runs.** 3 of 3, one of them with three relays and a clock an hour slow. It also shows, 1 of 1, when every clock is right but had been an hour fast for three seconds, as the logs follow such a leap. With that clock right, or 10 minutes fast, the send is confirmed in about 3 s, 2 of 2.

**Promises.** D3. docs/operations.md, After a power cut, lists the reasons to wait: no cap, or a list over a day old by some clock. A slow clock is not among them. The journal says that this is meant, so it may be the guide and the message that are wrong.

**Cause** (read). `crates/relay/src/consensus/mod.rs:144` calls a clock behind if it is over 1 s behind the logs. `crates/cluster/src/expiry.rs:92` then forbids an unaided start, and `muster` wants that of every node. By the code, it ends once that clock passes the logs.

**The rule.** A minority of clocks never decides whether the cluster runs, short of showing that the list has expired. Failing that, every wait names the node and the reason, and the guide lists it.

**Fix.** A clock that is over two hours behind its logs abstains. An unaided start needs a majority by whose clocks the list is fresh, and none by which it has expired. The two hours are what the logs may have followed of a leap that was then taken back. The wait's words now name the clocks too, though not the nodes.

**Cost.** One more bit in a replica's report. A relay of 0.2.0 ignores it, and so waits as it did.

**Tests.** `a_power_cut_ends_by_itself_unless_most_clocks_are_hours_behind`, and `audit/bugs/core/xc2_one_slow_clock_keeps_a_power_cut_from_ending.py`.
