# Trying to break cold starts and emptied voters

Somebody who wrote none of it read [the unaided cold start](../decisions/a-power-cut-ends-by-itself.md) and the vote before a rebuild, and tried both on real relays. The programs were a development build of `a286b264`, on 32 shared cores at a load of 25 to 60.

| Case | Result |
|---|---|
| R3 on default settings: three grow to seven, and are put back out of reach | Held. The growth waited a day, and `resume` refused the images |
| N161 for an open invitation, a later one and a link | Held |
| Both again, with the clocks put back too | **[CS3](../bugs/cs3-images-whose-clocks-went-back.md), a fork and a leak.** Open |
| GC2's script, and the audit's `down_for_days` for K4 | Held. That script sets `planned_nodes`, so its default case is only in the cluster's scenarios |
| N44's scenarios, which are simulated | Unchanged. GC5 has no test, and was not tried |
| Three relays that were off for 9.6 hours | Nothing was lost, but [CS4](../bugs/cs4-the-time-lags-after-a-long-power-cut.md). Open |
| `hawser start` after a night and after a month | [CS1](../bugs/cs1-hawser-start-lagged-after-a-night.md). Fixed |
| From the last relay's start to an acknowledged send, with 200 ms between regions and no other traffic | 3.2, 3.4 and 3.4 s on three relays. 3.3, 3.0 and 3.2 s on nine |
| `workloads/blackout.toml`, once | Every promise held, and all 42,694 sends were acknowledged. The harness enrols every device at set-up, so it needed no change |
| Two of five emptied in turn, a third killed, and then a power cut, with 20 MB of history | The first served after 1.1 s. Neither was ready before it had its share, and the two then gave all of it with one other |
| Two of three emptied in turn, and the third killed | Sends went on. `read` said that it had yet to catch up, and showed no gap. `declare-dead` refused. All was read once the third was back |
| Revoking a phone in that state | [CS2](../bugs/cs2-no-revocation-while-a-rebuilding-node-served.md). Fixed |

Renewals of a device's term during the lag were not tried.

**The audit needed a change.** Its scenes took a hold that the operator had yet to end for a wait that the next minority's fault had caused, so `readiness` and `resize` failed, and `known.py` enrolled during a hold.
`Relays.mend` now waits for her answer too. A hold that follows a minority's fault still fails a scene.

## Small things

- In `blackout`, the power cut of 5 s stalled sends for 10.1 to 12.1 s, which misses its goal of 5 s after the fault. One phone dialled nothing from 11.9 s until 35.1 s, and so read a message 27 s late. That was not traced.
- `admin resume` and the changes of nodes wait for a ready node, even if rebuilding ones serve.
- `read` exits with 0 when history is unreadable, and says only that it may be out of date.
- `hawser status --json` does not show that the cluster's time lags.
