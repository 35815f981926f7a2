# An unsaved copy of the keys reads and sends ahead of a backlog

**Deleted since.** [K12](../bugs/k12-a-device-that-sends-ahead-of-its.md) turned it off in every app, yet it kept 1,300 lines, hooks in nine more files of a group, and three of the ten functions that decided whether to encrypt.
Release `414cbc76` had it on, so [its ledger is still read](../../crates/device/src/group/log/sent_ahead.rs): forgetting that would use keys twice. `sent_ahead.rs` in the client's tests holds it to that.

**The problem.** A device decrypted its whole backlog before it showed the newest message or sent one. In a trial of `a4df72f` that took 17 s for 200,000 messages and 173 s for 2,000,000.
No speed-up of that would do: 2,000,000 records take two minutes to cross a link of 50 Mbit/s. But the newest message needs only the commits before it, and those are about one record in 500.

**The rule.** The ordered *reader* is unchanged. When the user opens a group with a long backlog, or writes there, a *lead* clones the reader's keys in memory. It applies the
[saved commits](commits-are-fetched-first.md), reads the last 128 records by ranged reads, and posts the reader's outbox from that epoch. It saves only a ledger: how many of its own keys it has used in each epoch,
the secrets of its commits, and which messages it has seen logged. Those stay in the outbox until the reader passes them. At anything unusual the lead is dropped, and nothing has to be undone.

**Options.** None of the rejected ones was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who owns the keys | The reader. The lead is a copy | A saved lead that hands each epoch's secret tree to the reader would apply commits once, and survive a restart. But escrow, poison, expiry and rejoining would each need a second form, and the reader would no longer be the strict one. |
| When it runs | On opening a group, or writing there | For every group, the opened one would wait for the others' commits, and `status` would apply all commits twice for nothing. |
| How it follows | By polling ranged reads: each second, and from 20 ms after a post | A second cursor would put a branch in the gateway's live path. Giving the reader the ranged reads would cap a backlog at 16 MiB a second. |
| An outstanding departure | Read from the tail, as no message and no plain commit can follow one | A flag in the Head would be the same relay's word, and stale by the time of the post. |

**What skipping messages could break.**

| Trap | Answer |
|---|---|
| The reader and every later lead derive the same keys | Each skips those in the ledger, which names an epoch by its state hash too. One high-water mark would not do, as a relay can lead a later attempt to an earlier epoch. |
| A relay that lags tells the reader that it is caught up before the lead's epoch | It is not, until it has reached that epoch. Otherwise it would encrypt again for a member since removed. Its Follow bears the lead's stamp, so a rollback shows. |
| A possible copy, as every browser is after a reload | The lead commits a rotation first, and nothing else. It gives back any turn with a removal. |
| Another copy's messages | The Head gives the seat's next number, and the lead posts only if the outbox accounts for it. Another copy's commit stops it. |
| Escrow, parting masks and names rest on messages | They are the reader's. The lead answers no Want, keeps no epoch secret and makes no Welcome. |
| A doubted tree, delayed messages, a stranger's group, a backlog that may have expired | No lead starts. |
| Poison, a reseat, the device's own removal, any lie | The lead stops without an alarm. A new one may start once the reader is past that record. |
| Revocations | The lead heeds those that the device knows, and those in commits and the tail. Evidence in a skipped message comes late, and the reader then raises `IgnoredRemoval`. |
| Others' ratchets | Only the copy's are moved, by at most two steps for each skipped record. |
| Edits and deletions | A preview reaches the end of the log, so it holds all of its own. It moves no read mark, and hides a disappearing message's words, as their timer could not be saved. |

**Figures.** All are from a shared machine with a load average of 100 to 400, on which the measured processes had priority. These are seconds for a whole command, behind 2,000,000 messages and 4,000 commits
from `scripts/backlog`, with one relay that had just started. The slower link was a proxy that delayed and paced the bytes.

| Command | On loopback | At 50 ms and 100 Mbit/s |
|---|---|---|
| The first `read -n2`, which fetches the commits | 1.30, 1.25, 0.97 | **2.33, 2.27, 2.55** |
| `send` after that, with a rotation | 0.89, 1.11, 0.91 | 1.50, 1.31, 1.49 |
| `read -n2` again | 0.89, 1.10, 0.90 | 1.29, 1.18, 1.34 |
| `send` as the first command, with a rotation | 1.15, 1.74, 1.30 | **2.05,** 1.93, 1.86 |

The target was 2 s. On loopback almost all of the time is one core applying commits, and half of that is their signatures, which other cores could check. That was not tried.

`web/tests/morning.measure.ts` stops all of Chromium's processes for three quarters of the time, behind 50,000 messages and 100 commits. In six runs the page showed the newest message after 2.2, 1.6, 3.7, 1.6, 1.7 and 0.9 s,
and a reply, with its rotation, after 2.8, 2.7, 4.1, 3.3, 2.0 and 1.1 s. So two of six met the target. The whole backlog took 103 s in one run, against about 10 s in earlier runs at full speed, so the busy machine
slowed it far more than fourfold. Drawing 50 rows took 1.1 s in the one run that timed it. The page now draws 15 first, which took 0.2 to 0.7 s.

**Wrong guesses.**

- The polls' timer was first one of the repeat timers, which are held while a frame seems to be partly received. Natively that is often just after a whole one, so each poll waited 400 ms for a ping. A `send` with a rotation took 2.04 s, of which 0.8 s was that.
- At first every suspended backlog waited for any lead. With every backlog suspended, the simulator then kept an addition waiting behind two records. Only those of over 128 records wait now.
- The simulator also found that a backup from before its group's creation was logged began to fetch commits and never asked for them, which held up all its suspended groups.
  With poison, it found that the lead reported the acknowledgement of a message that was the device's own, and not its user's.

**The cost.** Commits are applied twice, and once more by each command that ends before the reader has caught up. Forward secrecy waits for the backlog, and evidence of a hidden revocation comes late.

**Tests.** `lead.rs` in the client's tests kills a device at every write, and has lying relays, poison and backups. With six guards taken out at once, the six tests that are meant for them failed. In every simulated run a third of the phones lead at three records.
With `HAWSER_HARSH=lead` all do, and half of their connections bring the reader nothing. The existing checks of order and delivery are unchanged, and `check/previews.rs` holds previews and early acknowledgements against the log.
With that, 1,500 seeds with crashes, backups and expiry passed, as did 300 with poison. The simulator's relays do not lie.
