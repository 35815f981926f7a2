# The relays refuse a blocked person, and no device leaves unasked

**The problem.** Anybody could add anybody, and [each device then judged](answers-belong-to-the-person.md) whether the addition was wanted, and left if not. Leaving cannot be undone. Yet each device decided it alone, late, and from who had added her, which the relays forget.
Some thirty fixes gave that guess more evidence, and eight bugs were still open. [EE4](../bugs/ee4-a-blocked-person-gets-there-before-a-contact.md), [DE2](../bugs/de2-a-sleeper-leaves-after-a-change-of-phones.md) and [CD2](../bugs/cd2-a-block-that-cannot-be-verified.md) lost a contact's messages in plain use.

## The rules

1. **A block refuses the addition.** The account's shard refuses his Claim for her key package. The group's leader refuses his commit, Create or Reservation. Seats that the roll makes due are exempt. Every listed block counts.
2. **Every seat is shown,** as a group or a request. A wrong label can delay a message, but not lose it.
3. **A decline is one Removal of all her devices.** If the freshly read list has the place as accepted or kept, it removes only this device. It erases only here, and is not remembered.
4. **A block changes no membership.** The apps name the requests that remain, and offer to decline them.
5. **Push ignores blocks.**

## Options

A model searched all histories of three devices and two adders, with sleeps, blocks, queued declines, removals, revocations, links and recoveries. It has no quotas, pushes or restores, and is not kept.

| Option | Result |
|---|---|
| Devices leave, as before | Loses a contact's message in three steps |
| Devices hide the group, reversibly | The same. Sam adds her, Ben's `add` finds her there, and he writes where she cannot see |
| Refuse, and hide what raced the block | The same |
| Refuse, and have a block decline his requests too | The same |
| Rule 3 without its exception | A decline undoes an acceptance |
| **These rules** | Held in 881,609 states, to 11 steps |

**A wrong guess.** [The first design](relays-keep-the-block-list.md) kept enforcement from the relays, lest one blocker fail a commit of 2,000. But Claims are for single devices, so the adder learns of a block before he builds anything. Only a Reservation, or a block that comes after the Claim, reaches the commit.

## Details

- **A refused commit names all its blockers,** so the rest goes into the next one. The adder reports their failure only once that epoch has ended, as a refusal is a hint and the commit could still be logged.
- **Its author is excused once in an epoch.** Excusing him always would let a member with an accomplice's block waste turns for ever. An honest one ends the epoch with his next commit.
- **The check is two hash lookups for each newcomer.** A list holds up to 512 blocks, so scanning would have cost a commit of 8,000 newcomers four million comparisons. Each list has an index, which is not stored. Nothing visits the group's members.
  For a commit of 2,000 newcomers the check took 0.3 ms if each had one block, and 1.7 ms if each had 512 (the best of nine, on a busy machine; the first took 1.0 and 6.5 ms). The lookups are the same, so the rest is probably cache misses.
- **The Removal names her unseated devices, and her account,** as a device that has not opened a request does not know which of hers have seats, and [more may be seated meanwhile](../bugs/bk5-a-decline-misses-a-device-that-is-due.md). It is signed for the latest epoch that the device knew, so it cannot end a later addition.
- **The list is read again before a decline is signed,** at one round trip, and only if she has another device. An acceptance that has not reached the relays by then is lost, and that device shows its removal.
- **A confirmed decline still writes `DECLINED`,** which decides nothing. Without it the request would stay in the list as unanswered, and those would fill their share of it.
- **Declining from a person repeats** until a whole answer of offers has none of his that may be older than the order. A block used to clear a flood, and a relay offers 16 of one stranger's at a time. The order is not saved.
- **An ended request is labelled afresh** when a present seat is offered. Otherwise a contact's addition would wait behind a stranger's quota, under his name.

## What it costs

- The blocked person learns that he is refused.
- A declined request can come again until she blocks its sender, and so can an accomplice's. DD7, VB1 and one case of DD11 had demanded otherwise.
- Her other devices list a declined request as ended, within their quotas, until she clears it there.
- A captured relay can ignore or invent a block. Neither ends a seat.
- A leader whose node lags behind her shard can pass a Reservation, or a kept key package. That addition arrives as a request.

## Upgrades

The relays' formats stay, and old entries are merged as before. Entries with a group, and the answer `SKIPPED`, are ignored. Device format 28 drops what served the verdicts.
A device of protocol 5 would wait for ever for an answer about its place, with the seat hidden, so the relays refuse that version.

On real relays, the scripts of EE4, DE2, EE2, DE4, VE2 and DD8 held, once a blocked person's `add` and the `remove` after it were allowed to fail. They are now cases of `strangers::histories`, all eight of whose tests failed before.

**Tests.** `strangers::histories`, `declining` and `refusals` in the client's suite, `blocks` in the sequencer's, and the simulator's runs with `--people`.
