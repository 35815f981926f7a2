# Full relays shut out devices that had something to send

Bug: N436

Found by: `peak-loss.toml` on forty VMs.

**How it showed.** In [that run](../runs/following-the-bottleneck.md#the-peaks-faults), all 21 survivors stayed at the 18,543 connections that 20,000 descriptors allow, throughout the drain.
They dismissed 12,000 to 16,000 dials a second, and greeted about 2,400. The log was all but idle.

**The likely cause.** That is room for 389,000 devices. The workload keeps 360,000 online, and the load generator's shifts added 24,000 or more, which took each place as it came free.
A device with a message waiting has no better chance than any other, and backs off after each refusal. We did not trace any one sender, but a member that stayed online waited 309 s.

**A fix that was not enough.** [Idle devices give way.](../decisions/full-relays-evict-idle-devices.md) In the next run, of [unreleased code](../decisions/the-unreleased-work.md) that had it, one send still took 365 s.
The stall of 20 s in the first run is [N590](n590-a-regions-loss-at-the-peak-stalls-sends.md).

**The likely cause of what remains.** A device reads its backlog before it sends. It then sent ahead if the backlog was longer than `lead_after_records`, which is now off.
The slowest relay had about 5,000 sessions queued for history. Each got a turn every 1.3 to 1.7 s, and 13 or 14 records a second, so 365 s is under 5,000 records. One catch-up in that run took 410 s.
Again we traced no single sender.

The simulator shows it with 30 phones on three relays, and a turn every 1.6 s. No relay is lost or full. Each row has three seeds.

| Backlog | Until the message is in the log | Until `Saved` |
|---|---|---|
| None | 2 to 3 s | 4 to 5 s |
| 400 | 43 to 111 s | 44 to 112 s |
| 1,000 | 156 to 295 s | 158 to 295 s |
| 1,100, so it sends ahead | 10 to 13 s | 41 to 118 s |
| 3,000, likewise | 10 to 12 s | 252 to 341 s |

**The load generator makes it worse.** Its phones have no store, so in this workload they never send ahead. It also waits for `Saved`, and ignores `Acknowledged`. Both must change before a run can show a cure in the client.

**Other guesses.**

| Guess | Finding |
|---|---|
| Senders loop among dead and full relays | With 19 of 40 simulated relays lost, and 62 phones for 63 places, 24 senders without a live relay took 1 to 7 s. That has little competition for a free place, and on the VMs one device that was catching up spent 162 s offline. So it may add to the wait |
| Relays stop evicting while another has a little room | They do, and name that one instead. A device ignores such advice from its eighth dial on |
| A halted group has nobody to commit | Halted groups fell from 20 to 2 in four minutes, and two stayed. The median of `blocked_groups` was 0 throughout, but that misses a sender who is still behind |
| A slow reader changes relay and starts again | The simulated sender moved up to three times, and was without a relay for at most 9 s |

**Not explained.** Five of the unanswered senders had no answer from their first message on. They may be joiners, whose sends the generator holds until they have their seats.

**Tried.** A device whose message waits behind a backlog of over 32 records says so in its Credit, and doubles its receive window. Such sessions [share seven of every eight turns](../../crates/relay/src/gateway/lanes.rs) at history.
Behind 1,000 records, the simulated send took 30 s with three turns in four and the usual window, and under the checker's 20 s with these. Once merged with the other fixes it takes 36 s again:
the sender reads about 50 records a second, where another reads about 6, but it changes relay twice, for 4 or 5 s each time. Why it does was not traced.

**Cost.** Any device can make that claim, and the others then catch up at as little as an eighth of the rate. If most of a relay's returning devices have something to send, none gains.
A change of members does not make the claim, and an answer can wait 1.5 s behind records, and not 0.75 s. The run on forty machines has not been repeated.

We then guessed that the sender moves because its pings wait behind the backlog. With 4 s for each, in place of 0.5 s, the sends took 25 s behind 1,000 records and 21 s behind 1,100. That still fails, and a dead relay is noticed later, so it was not kept.

**Proof,** that this part has no whole fix. A message in the backlog may be the only evidence that a member's phone was revoked ([K12](k12-a-device-that-sends-ahead-of-its.md)). It is encrypted, and a captured relay may leave it out of any selection.
So a device must read all of the backlog before it encrypts. That takes the backlog's size over the device's share of the link, and neither has a bound. If all the devices are senders, no order of service shortens the last one's wait.

**On one machine.** Each row is one run of `peak-loss.toml` with `--scale 500 --shift 100`, and its whole drain. That is 4,000 devices, of which about 720 are online, and nine relays, of which five are left.

| Code | `limits.connections` | Sends acknowledged, of 52,415 | Verdict |
|---|---|---|---|
| `5af2dfa2` | 156, or 8% over those online, as on the VMs | All | Every promise held, in 6.9 million decryptions. The faults stalled sends for 2.2 and 2.1 s |
| `5af2dfa2` | 130, or 10% under | 52,366 | P2 and P12 were broken: devices without a place never got one, and 5.7 million deliveries were still owed |
| With evictions | 130 | All | Every promise held, and nothing was owed. It was a debug build on a starved machine: the stalls were 6.5 and 5.1 s, and the longest delivery took 43 s. It did not yet date sessions' use, so it chose its victims less well |

So evictions are back. Two earlier tries had failed for a reason in the load generator: `run` had no `--shift`, and so connects every device at once in set-up and in the drain. Its 2,000 had 1,755 places in the one, and 1,950 in the other.

**Tests.** `devices_take_turns_when_every_relay_is_full`. `a_sender_with_a_long_backlog_does_not_wait_for_slow_history` is expected to fail. `a_sender_with_a_short_backlog_does_not_wait_for_slow_history` has passed, at 18 s of 20, since the changes to slow relays and to failover. We did not trace which did it.

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed-again.md) found that the proof does not hold, as a sender could ask a majority about revocations in place of reading its backlog.

**Tried,** as that review proposed, in `73f93bdd`. Before [the lead](../decisions/the-lead-is-a-copy.md) encrypted, it had a majority sign which members are revoked. We turned it on by default, for backlogs of over 256 records.

| Check, each run once | Reading first | Asking, and sending ahead |
|---|---|---|
| The simulated send behind 1,000 and 1,100 records, of which 20 s is asked | Over 20 s | 14 and 11 s |
| The nodes have the revocation | | The thief reads nothing |
| Only the backlog has it: `a_sender_heeds_evidence_that_only_a_long_backlog_has` | The thief reads nothing | **The thief reads the message** |

The last row is K12's own case. The owner revokes through the captured relay, which tells no other node, and her message to the group is all the evidence there is. The nodes then truly sign that nobody is revoked.
That relay could also end the backlog early, but it need not even do that. On real relays, `the_newest_lines_and_a_reply_wait_for_a_long_backlog` failed too.
A leak is worse than a wait that the brief allows, so the default was put back. The question to the nodes went too, as it was of no use by default. We had blamed it for a slow failover, but [those remain](n515-a-regions-failover-exceeds-its-bound.md) without it.

## The fix

[An open group goes first](../decisions/an-open-group-goes-first.md). The trace then showed why the sender moved: its relay was slow, and referred it elsewhere in the middle of its backlog. A relay no longer does that to a device whose user is waiting.
The simulated sends take 16 and 17 s, against 18 s and a failure, and both tests above pass. The backlog is still read before the send, so if every device of a crowd has a send waiting, the relay's link bounds the wait. The run on forty machines has not been repeated.
