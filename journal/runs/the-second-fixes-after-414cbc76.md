# The second fixes after 414cbc76, and what is left of them

These are the commits from `5e2f8dd9` to `bf77ea7a`.

## Independent checks

| Of | Found | Coverage |
|---|---|---|
| The record at `9c3e7339` | JB1 to JB3 | 114 promises held and 7 broke. The lead of three messages queued after 38 days away is M2. |
| The clients at `9c3e7339` | VB1 to VB7 | |
| The operator's tools at `9c3e7339` | SB1 to SB3 | |
| The fixes to names, rosters and repeats at `5cf4e5b8` | FB1 to FB9 | FB1 is a loss that came with V13's fix. FB9 is what remains of J9. |

Checks of the fixes to consent, restores, the cluster, status, seats and the web app were begun, and stopped before they reported.

## What the fixes cost

- Off loopback, a cluster whose relays have all restarted waits for `admin resume` (D3, for R3 and K4).
- A device neither reads nor sends ahead of its backlog (D141, D142 and D144, for K12).
- A clerk makes at most 64,000 changes a day.

## Weak evidence

- C1's test passes without its fix. K8's seed now takes another course, and so proves nothing. Many tests of seats and rosters were never seen to fail.
- Y11 can recur across a change of leader, and one case of B9 remains.
- Few fixes ran with round trips of 80 and 200 ms.
- With a load average near 350 on 32 cores, three tests of `hawser-load` failed: `a_loss_is_caught`, the planted run with no bug, and the run in parts. They passed at a lower load. `certificates_are_renewed…` hung once while its phone made a group, which is untraced.
