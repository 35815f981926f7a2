# A lagging relay served a revoked device for 15 s

Bug: N570

Found by: comparing SECURITY.md with that of release 0.1.0.

In 0.1.0 a relay that was 3 s behind on any shard stalled, and sent all its devices away. That [made overload worse](../decisions/relays-compare-delays.md), so it was allowed to serve on for 15 s,
and the bound on revocations went with it. But one rule had been doing two jobs. Safety needs only that the relay withholds, and only from devices that it may be wrong about.

| Option, weighed on paper | Why not |
|---|---|
| Withhold from every device after 3 s, but move none | One late shard of forty would stop all catching up and all Hellos on that relay |
| Send revocations apart from the log | A relay must still know that it has missed none, which is a second log with its own lease |
| **Withhold from the devices whose accounts are in the stale shard** | Chosen. A revocation is always in that shard. With forty shards it affects a fortieth of the devices |

Such a device gets what it would in a stall: live records, and its requests to leaders, who judge it themselves. It gets no Ready, history, file, tree or lookup. Nothing is written to tell it so, and it resumes when the shard is fresh.

**A wrong guess** was that the existing measure of freshness would do. It follows one commit index at a time, so with a steady lag its age swings up to twice that. A relay that lagged 2 s would have been stale half of the time.
A replica now also notes the commit index every 100 ms, and the same lag reads as at most 2.1 s. The lag of the node's thread is added, since a revocation waits for that too.

**Tests.** `after_three_seconds_a_lagging_relay_answers_only_the_devices_of_its_other_shards` in the simulator, `a_stale_shard_holds_up_its_own_devices_and_no_others` and `a_steady_lag_of_two_seconds_never_looks_like_three`.
The scene at first also required that the relay never stalled. That was wrong: the older rule still stalls it once moving its devices would have cost no more than the wait.
