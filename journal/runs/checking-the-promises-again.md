# Checking the promises again, after accounts, full disks and flow control

On 2027-01-05, someone who wrote none of those changes tried release builds of `60009e5` on four eight-core VMs. Each run had all its
relays on one VM, and several runs shared each, at load averages of up to 13. **No run that started lost, reordered, forked or leaked anything.**

| Run | Seed | Promises | Result |
|---|---|---|---|
| All twenty of `audit/run.py` | 508213 | P1 to P14, and revocation in P15 | Held |
| `clocks.toml` | 390481 | P11, with leaping clocks | Held, over 1,045 acknowledged messages |
| Nine relays and 2,500 devices with very uneven traffic. Power loss, a wipe, a restore, partitions, a clock leap and four full disks overlap storms and a reconnect wave. Four nodes are then lost for good. | 771203 | P1 to P10, P12, P14 | Held, over 29,551 messages and 1,130 commits. Sends stalled for 7.2 s at most. |
| Seven relays on file systems of 160 MiB that really fill. Three are then cut off, and three lost for good. Room is made about 100 s later. | 640917, 640918 | P1, P2, P9, P12 | Held, over about 20,000 messages each |
| The same, with `declare-dead` while the disks are full | 640919 | Those, and part of P18 | Held |
| `siege.toml --scale 8`, with `padded-removals` and with `wasted-leases` | 90417 | Part of P16 | Held. The attacker was removed in under 0.2 s. |

Both `hawser-load` and `audit/check.py` judged every workload, except that only the former judged the sieges.

## What was wrong

- **On full disks, a few removals and leaves took about as long as the disks stayed full.** The median was under 0.5 s, but the longest removals took 19, 102 and 122 s, and the longest leaves 102 to 150 s.
  Status says meanwhile that removals still work. We did not trace these. In `Pending::must_wait`, a leave waits for the device's unsent messages and earlier changes, and a removal
  waits for an earlier addition of the same device. Full disks refuse all of those.
- **`declare-dead` had not returned after 15 s** on full disks, when we interrupted it. Status showed the shorter list a few seconds later.
- **Four runs did not start,** since a relay's port was in use: `every-fault`, `gone-for-good`, `overlap` and seed 640917. The harness listens from port 20,000, which is within these VMs' ephemeral
  range of 16,384 to 32,767. No device had connected. Each was started once more, with the same seed.

## Not tried

P17; most of P15 and P16; `replace`, `call-off` and the month in P18; rollbacks; 19 of 40 nodes; and relays on separate machines.

## Tests that are less strict than they were

- **`make month`** no longer counts sockets, compares latency with days 6 to 10, lets a cost rise within its earlier range, and shrinks the caches. The test of its latency check needed twice the drift to fire.
  [The reasons](thirty-five-days-on-real-relays.md#what-failed-first) are recorded, but nothing replaces the check for leaked sockets, or for the default caches.
- **The `month` benchmark** replaces one shard where it had replaced several, which [lowers its memory ratio](../decisions/a-month-of-churn.md#wrong-guesses) by about 0.04.
- **The archive's table of losses** stops trimming its log before it reads the number of spare nodes. What the nodes report while trimming goes on is no longer checked there.
- **The checker** calls a run *behind* if any device is unsettled. A loss or a fork up to the drain's limit still fails it. But if a run in parts balances at the limit and is still unsettled after its overtime,
  the overtime's books were not audited. Such a run now fails too.
