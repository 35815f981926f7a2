# One shard's window collapsed, and its senders waited for 43 s

Bug: XP40

Found by: [the peak with failures](../runs/the-peak-with-failures-again.md), on forty relays.

**How it showed.** After 19 relays were lost, the longest send took about 43 s in nearly every load machine, and all ended at 175 s. One leader had 21,000 to 27,000 messages waiting for its only shard from 144 s until then, though traffic ended at 150 s.
We first took it for a slow catch-up, as those senders had just moved, and were never reported as current.

**Cause.** Every commit took 0.4 to 1.5 s, on every leader alike, as each quorum needed the slowest survivor. A window allows for the *least* recent lateness. When most commits take twice that, each one shrinks it, and it falls to its floor, though it caused none of the delay.
That leader had half of the others' allowance for queueing, too. It counted its link as shared only above 7,500 writes a second, and [its limit was 2,700](xp41-delay-held-the-write-limit-under-its-floor.md).

**Fix.** Delay that all shards share must not fall on one. A window is at least the median shard's rate times its own recent commit time, up to 1.5 s, unless its leader's own link queues. That rate is remembered with a half-life of 8 s, for the backlog that outlasts the traffic.
A link also counts as shared when writes are near a limit that is below the floor.

| In the window's model, with such commits for a minute, and four seeds | The most that was held back |
|---|---|
| Before | 54 to 59 s of traffic |
| The median rate, times the usual target | 3.5 to 12 s |
| **Times the recent commit time** | 0.6 to 1.2 s |

**Cost.** If the log itself overloads the followers, commits may take up to 1.5 s before the lesser half of the shards are held back. Clusters of under four shards are as before.

**Test.** `a_shard_keeps_up_with_the_usual_one_however_wildly_commit_times_vary`.
