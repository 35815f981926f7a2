# Every hop is packed, and the log stays as it is

**Problem.** At the peak, relays wait for their links with half of their cores idle. The log had 312 bytes a record for a mean text of about 120, and every voter takes it all.
[Packing](messages-are-packed.md) had reached the log and the devices, but not the leaders, the edges or history.

## What the log held

This is a follower's log after 55 s of `peak.toml --scale 100` on three relays at `ed4e775d`, with 83,521 messages, [counted field by field](../tried/log-census.py). All is in bytes for each message.

| | Now | With [short names](#short-names-which-lost) | Why it is there |
|---|---|---|---|
| Ciphertext: text, signature, padding, AEAD tag | 223.3 | 223.3 | RFC 9420 §6.3.1, and lengths that are hidden to within 32 |
| Encrypted sender data | 28.0 | 28.0 | §6.3.2 |
| The sender's tag | 8.0 | 8.0 | [A restored phone sends nothing twice](messages-bear-tags.md) |
| Group | 16.0 | 4 | |
| Sender | 16.0 | 4 | |
| The sender's account | 6.0 | 6.0 | Her own message wakes none of her devices |
| Record, epoch and sequence numbers | 3.6 | 3.6 | A replica that has diverged notices |
| Time and its tag | 2.0 | 2.0 | [Rollbacks](a-record-names-its-branch.md) |
| Lengths and flags | 2.2 | 2.2 | |
| Commits' records | 8.1 | 8.1 | |
| Their GroupInfos, Welcomes and transitions | 1.6 | 1.6 | |
| Key packages, claims, lookups and the archive's entries | 0.2 | 0.2 | |
| **In all** | **315.0** | **291** | |

No tree was logged in that time. At one eighth of the commits' bytes, trees would add 1.

**The floor is 259 for a message, and 269 with the commits.** That is the first three rows, which are random bytes that a signature or an AEAD covers. So four fifths of the log was never ours to remove: a text of 120 costs 251 in MLS.

## Each hop

The fields are by arithmetic on the formats, for that mean message.

| | Post to the leader | Stored, and a keeper's page | Feed to an edge | Page to an edge | To a device |
|---|---|---|---|---|---|
| The floor | 259 | 259 | 259 | 259 | 259 |
| Group | 36 → 16 | 36 → 0 | 52 → 16 | 36 → 0 | 1 |
| Sender and its mark | 20 | 24 → 16 | 24 → 16 | 24 → 8 | 16 |
| Numbers | 16 → 2 | 23 → 3 | 30 → 4 | 22 → 2 | 4 |
| Time and its tag | 2 | 18 → 11 | 16 → 2 to 9 | 16 → 10 | 11 |
| Session, lengths, keys, constants | 30 → 13 | 22 → 3 | 24 → 3 | 24 → 3 | 4 |
| **In all** | **363 → 312** | **382 → 292** | **405 → 300** | **381 → 282** | **295** |

A device's figure was reported as 345 to 400 for each record. The rest is commits, which go to the largest groups and are largest there: at the peak's mix, a live delivery is 382 and one of history 372. A member must hash all of a commit, so none of it can be left out.

## The changes, each by itself

These are the relays' own counters, from one run of each build on a fixed plan.

| Change | How it was measured | Before | After | |
|---|---|---|---|---|
| The feed to an edge is [a series](../../crates/protocol/src/packed/series.rs) | `one-edge.toml` with 600 devices and 30,000 messages: the uplink's bytes for each record | 402.5 | 299.7 | −26% |
| So is a page to an edge | 50 records, in `messages_and_pages_reach_an_edge_exactly` | 371 | 277 | −25% |
| [History is stored packed](../../crates/relay/src/stored_messages.rs) | The archive's bytes for 56,868 records, with the set-up's trees and key packages | 25.5 MB | 20.6 MB | −86 each |
| | Twelve devices each read 20,000 messages through five relays with no recent segments in memory: all bytes between relays | 15.9 MB | 12.6 MB | −21% |
| Short names in the log, which were not kept | The run above: the log's bytes for each record | 314.3 | 290.1 | −7.7% |
| A forwarded Post is packed | Arithmetic only | 363 | 312 | −14% |

### What they cost

These are three alternating runs on an otherwise idle 32-core AMD EPYC. The first two rows are `hawser-load follower` at 100,000 records a second. The rest are the two readings of `catch-up --groups 100 --segments 100`, whose messages were given tags and marks so that they could be packed.

| | `eeeb3698` | Stored packed | And short names |
|---|---|---|---|
| A follower's µs a record | 6.06, 4.54, 4.65 | 4.55, 4.65, 4.85 | 4.96, 5.55, 5.74 |
| Of that, the node's thread | 2.54, 1.59, 1.65 | 1.72, 1.74, 1.83 | 2.22, 2.48, 2.54 |
| History stored, MB | 107.5 to 108.1 | 83.1 to 83.2 | |
| Reading 280,054 records: the history thread, ms | 125 to 164 | 191 to 232 | |
| Its disk and link threads, ms | 284 to 306 | 243 to 275 | |
| The whole reading, ms | 330 to 357 | 327 to 375 | |

The last four rows are of the build with short names, which reading does not use. The first run of all was slow in every thread, and we do not know why.
So storing packed costs the node's thread about 0.15 µs a record, and the history thread 0.25 µs for each that it reads, of which half comes back elsewhere.
The processor's cost of the feed and of the Post was not timed apart from noise.

### Packing off the node's thread

On forty relays the node's thread, and not the link, was the limit, in a build that also had short names. That thread packed each batch as it applied it, and unpacked any page that was not sealed yet.
The tail now shares the gateways' buffer, as it used to, and the job that builds a segment packs it. A tail holds whole Records again, so it reaches its fixed limit of 256 MiB at another record. That limit is a replicated rule, which could change only because version 7 was unreleased.

## How they stay compatible

- **The kind of a log entry says how its messages are stored.** A restart derives history again and compares it, so the version in force at that time cannot decide. Relays write kind 5, and forward packed Posts, only once version 7 is in force.
- **A stored item says by its first byte whether it is packed,** so a stream mixes both forms and nothing is migrated. The archive is unchanged, and gateways are given Records as before.
- **An edge is sent the packed feed if its release is version 7 or later.**
- [`mixed_history.py`](../../audit/bugs/upgrade/mixed_history.py) takes a cluster of `598afa08` through the upgrade, a roll back, restarts and a lost disk, with devices of both releases.

## Short names, which lost

The first design was a number for each group and an index for each seat. It needs two new indexes and a migration. A dictionary that the leader fills through the log would be exact and would also cover the account, but two million pairs of group and sender would go into every snapshot.

[What was built](../tried/short-names-in-the-log.patch) needs no new state. Groups are already kept in order, so four bytes find one. Seats are now hashed by the sender's mark, so that finds a seat at the cost of any other lookup.

The danger is a name that means one thing to the leader, and another by the time that its batch is applied. A member can choose a group's id, and grind a mark.
So a name stands for the *first* id that has it, in the state before its batch, and the leader uses it only if that gives the right ids now, no group is being founded in the shard, and no commit of that group is on its way. Otherwise the message has both ids, as before. An attacker can cost a shard those 24 bytes, and nothing more.

It worked, and every promise held. But it took the node's thread, which every record passes on every voter, from 1.8 µs a record to 2.2 to 2.5. We had guessed at 0.1 more. The likely cause is the search among a shard's ordered ids, which is not prefetched.
At the peak that is a tenth of that thread for a thirteenth of the log, and a log that cannot be read without the state. Try it again if links are short of bytes and not of packets, with groups hashed by their first word as seats are by their marks.

## What is left

| Idea | Saves | Why not |
|---|---|---|
| A seat remembers its account | 6 of the log | A migration of every seat |
| Replicas work out the numbers and the time's tag | 5 of the log | They are the check on a short name, and the tag costs an HMAC |
| An alias for each group on an edge's link | 13 of the feed | State at both ends that must follow the grants |
| A device's page as a series | About 16 of 295 | A new notice in every client, and flow control that depends on the record before |
| Padding to 16 bytes | 8 | SECURITY.md promises 32 |

The simulator's trial of overload reckons its links' capacity from the log's bytes alone. Short names raised goodput against it, so that N330's test seemed to pass.

`hawser size` still allows 378 bytes a message, which history from before an upgrade takes. `hawser-load catch-up` posts messages with no tag or mark, which are never packed, so it shows none of this.
