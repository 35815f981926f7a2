# Attacks, floods and overload before 0.2.0

These runs are of the commits that they name, or else of builds before release 0.2.0. The bugs and limits are given as they stood then.

## Hostile members

`hawser-load run workloads/siege.toml --attack KIND` plays an attack on a running group of 8,000. The goals are a delivery p99 under 2 s, the attacker's removal
within 3 s, and an excess p99 under 100 ms in other groups. [Seven attacks of eight](../decisions/attacks-are-drawn-from-a-grammar.md#at-8000-members) meet all three.
**`large-messages` misses the last:** each message of the largest size that the rate limit lets through delays other groups by about 0.6 s.

**At 8,000 members** the goal is 30 s from the sending of the commit until every member that is online has keys again. Each row is
`hawser-load run workloads/poison.toml --poison 5 --spoil PART`, with `poison-welcome.toml` for the last two, where the commit adds 40 devices.

| Part spoilt | Cut off while online | Had keys again in | Offline, and followed on returning |
|---|---|---|---|
| `membership-tag` | 3,227 | 13.2 s | 4,773 |
| `confirmation-tag` | 3,227 | 12.7 and 16.9 s | 4,773 |
| `path-secrets` | 1,581 | 12.1 and 14.4 s | 2,323 |
| `welcome`, after which each newcomer rejoins by itself | 14 | 9.8 s | 26 |
| `group-info`, and the Welcome, so that a newcomer rejoins by it | 3,241 | 24.9 s | 4,799 |

Those runs were made while the messages of a gap were still lost, and every other promise held. Now that [they are owed](../../docs/checker.md#poison), every row has held again, in 11 to 22 s. On a saturated machine two rows
took minutes, and **`path-secrets` twice did not finish in time** ([the runs](../runs/checking-that-poison-loses-nothing.md)). The table's runs shared a 32-core machine
whose load was 200 to 400, or 35 to 89 for the last two rows. [Another run](../decisions/reseats-need-evidence.md) of the last row took 32.0 s. Links had no limit on bandwidth, and each member downloads about 6 MB.
The phones' side was saturated, so other groups' messages to those phones waited too, 3.7 to 6.1 s at p99 in each row's first run.

## A revocation

On three idle relays on one machine, the connection closed 4 to 5 ms after the request, in five runs (the goal is
1 s). Distance adds one commit's round trips. A revocation is confirmed only once every group has halted.

## Floods and overload

**Floods.** The goal is to add at most 100 ms to other groups' p99. `bystanders_under_floods` (run it with `--ignored`)
times a quiet group of two on three relays with no distance between them, for 10 s under each flood.

| p99, ms | Message | Commit | Message, on a disk and cores that other work had saturated | Commit, likewise |
|---|---|---|---|---|
| No flood | 13 | 14 | 142 | 333 |
| 25 connections that have stopped reading, sent up to 6 MB/s | 15 | 20 | about 1,000 | 441 |
| About 30,000 half-open connections a second | 13 | 17 | 313 | 296 |
| One person sending 16 invalid commits a second, of 2,000 additions each | 14 | 14 | 384 | 321 |

The first two columns had the relays' data in memory. The last two miss the goal, on as few as 28 samples. A later run, with
 the data on disk, gave 15, 17, 18 and 15 ms for a message, and 14, 27, 21 and 16 ms for a commit.

**Overload.** [`workloads/overload.toml`](../../workloads/overload.toml) holds nine relays to one core, and offers them
about what they can carry, then three times that for 8 s. In four runs with 1,500 devices on a busy machine every promise held. The last three rows, and the figures below them, predate the leaders' queues.

| Goal | Measured | |
|---|---|---|
| Refuse early, with a time to retry | Messages now wait in a queue at their leader, and are refused only once that is full | not measured since |
| Keep 80% of peak throughput | In the first seconds of a surge, relays that lack processor time log half of what they could, or less ([N330](../bugs/n330-goodput-dips-as-a-surge-begins.md)) | **missed** |
| Bounded memory | 557 to 609 MB in the largest relay, and 980 MB after a surge of 20 s | met |
| Serve removals first | p99 of 1.5 to 1.9 s | met |
| Recover within 10 s | The backlog was gone after 16 to 20 s. After a surge of 4 s it took 6.8 s | **missed** |

Phones may drop nothing, so each second at three times capacity leaves two seconds of work, and no surge of over 5 s can be cleared in 10.
Only those with a backlog wait for it. Other senders were acknowledged within 1.7 s at p99 during the surge, and 1.2 s in the ten
seconds after it, against 0.3 s at rest. [The journal](../decisions/the-backlog-waits-on-the-phones.md) has every run, and
[why throughput dips](../decisions/sealing-yields-to-a-surge.md).
