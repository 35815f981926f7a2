# Checking the promises on the final code

Somebody who wrote none of the code listed the promises, recorded real clients under faults, and read what had changed since `a7310dc6`.
**No run lost, repeated, reordered, forked or leaked a message.** Reading found two leaks in restarting a frozen group, [RS1](../bugs/rs1-a-restart-missed-a-queued-removal.md) and [RS2](../bugs/rs2-a-restarted-group-seated-a-revoked-phone.md), which are fixed. It also found a stall, [RS3](../bugs/rs3-a-second-restore-stalls-a-restart.md), and a check that had become looser.

The runs used an optimised build of `26ec7055`, on a shared 32-core machine at a load of 35 to 120. The cases of backups and history used dev builds of their branches.

## The promises

| From | Promise | Result |
|---|---|---|
| Brief | What is acknowledged survives any minority of relays. | Held |
| Brief | Each epoch has one commit and one secret, in any partition. | Held |
| Brief | A removed member or revoked device reads nothing later. | Held under faults. RS1 and RS2 after a restore |
| Brief | Every member gets every message, once and in its sender's order. | Held, for history of up to 29 days |
| Brief | Relays store no plaintext. | Held, by a search of their folders and the edges' |
| Command line | What is queued goes later, what is refused never appears, and files arrive whole. | Held |
| Command line | A linked device gets its person's earlier messages, once, as they now read, and no others. | Held |
| Security | A device that the operator enrols, or that is revoked before its seat, is sent no history. | Held |
| Operations | Losing any or all edges loses nothing. | Held |
| Operations | Writes go on without an operator while a majority is up. | Held, but slowly on full links |
| Operations | A backup has all that was confirmed before it. | Held. It refused a relay that was behind, unless named with `--from` |
| Operations | A restart leaves out whoever was removed, and two admins make one group. | RS1, RS2, RS3 |

## The command line under random faults

Each relay and edge had a network namespace, behind a switch that delayed, lost and cut packets. Eight people had 22 devices, over both transports. They sent, attached, added, removed, linked, revoked, backed up and restored, and some commands were killed.
Relays were killed, paused, cut off, emptied and put back from old disks, and three edges were killed, paused and cut off. At the end a minority was emptied, and another lost for good.

| Relays | Seed | Seconds | Faults, and those on edges | Acknowledgements | Deliveries | Epochs | Earlier messages | Files |
|---|---|---|---|---|---|---|---|---|
| 5 | 7401 | 120 | 37, 16 | 3,232 | 58,277 | 250 | 1,164 | 46 |
| 13, with faults that overlapped | 7402 | 150 | 61, 25 | 3,890 | 73,753 | 335 | 2,167 | 65 |

Neither broke a promise. The thirteen had one leader a region at 6 of 11 counts between faults. Edges had only 27% and 8% of the connections, as most commands are short.

The checker noticed nine forgeries of the second record: a drop, a repeat, a swap, a vanished message, an outsider's read, a fork, a changed file, and an earlier message changed or doubled.
It missed a dropped earlier message there, because it demands history only of devices that kept their seats, and none had. It noticed that one in a rehearsal, and the first record had 83 that were due.

## Where two changes meet

| Case | Result |
|---|---|
| Gathered leaders, lazy answers and hand-overs: `hawser-load` on 15 relays and 3 edges, seed 74021. Nine faults struck in mid-commit, among them a region without power, a region emptied, seven old disks, and seven lost for good | Both checkers passed 22,175 acknowledgements, 835,619 decryptions, 1,398 commits and 495 removals. The longest stall was 7.2 s, after the old disks. |
| One leader will not gather, and another cannot reach it, so that they disagree on the placement | Shards did not pass to and fro: at most 4 new terms in 15 s, and no send took over 0.23 s. |
| 420 devices return 1,500 messages behind, on links of 80 Mbit/s, while 263 members are removed and each of three relays fails. Seed 74011 | Nothing was lost, skipped or leaked in 1.1 million decryptions, with hundreds of referrals. No metric tells a backlog's referral from another. |
| A stale admin, a removed admin, two admins as a relay dies, and one disk from before the loss | One group, with only its members. The old disk's relay was not ready in 25 s, and did no harm. |
| Deletions before, during and after linking, and after a backup | All were honoured. |

**The full links broke the limits on waiting,** P2 and P14. A send waited for 51 s and a removal for 41 s, where `a7310dc6` had 68 s and 47 s. Relays whose peers shared those links lost touch with each other again and again.
With the peers' traffic exempt, the longest send still took 54 s. Its sender had just returned, so we take that for its own backlog.

These were only read, and seemed sound:

- A lazy answer is a delayed message. It is still decided in the leader's term, and promised before it leaves.
- `skip_probe` sets only what is sent next, and a region's import only who is asked.
- A page is still cut at the seat's end and at the published head.
- A founding tree counts as lasting just when key history takes it.
- Acknowledgements that wait 4 s put off the relay's notice of a silent device by as much.

**Not tried:** a group of over 16,384, the founding tree after 30 days, and browsers.

## The changed checks

Each was read against `a7310dc6` and `f1688e7b`.

| Check | As strict? |
|---|---|
| The audit's P10, for a refused message | **It was not.** After any earlier removal, a hole in a sender's first burst passed. A forged history showed that, and the old checker caught it. The first mend did nothing for the audit's own people, who tell of their epochs last. It now goes by when the sender had read each epoch, and `weather.py` passes on seed 779689551. |
| The audit's P9, for a revoked device | Yes. It excuses more, but only what other readers place after its last commit. |
| The checker's offline time | Yes. It is the same file as at `f1688e7b`. |
| The checker's stalls | Yes. They have the same values. |
| The simulator's `HELD` and `ROLLED_BACK` | Stricter than what it replaced. `f1688e7b` excused none, and had no such holds. |
| The people's oracle | Stricter. |
| `readiness` | Stricter than what it replaced. Unlike `f1688e7b`, it lets an emptied relay vote and serve before it has its share, by design. Nothing in it checks that the vote waits for the logs, but for the losses that follow. |
| D115 | **No, but the old one was wrong.** It wanted at most 64 MiB stored, against the promise as `f1688e7b` already gave it. The new one wants all stored. It bounds no memory. |
| D100 | **Nearly.** It still shows that the thief reads nothing, and that the informed device commits no such addition. It would now miss one that the device asked for and another member carried. |
| `backlogs.py` | It no longer removes by a request's name, which the changelog withdraws. Otherwise yes. |
| `late_threads`, `deposed`, `reversals.py`, HE2 | Yes. |
| `alerts.py`, `clerks.py`, `roll.py`, GE4 | Stricter. |
