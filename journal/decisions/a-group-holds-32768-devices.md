# A group holds 32,768 devices

**The problem.** A group holds devices, so 8,000 people need about 24,000 seats. The limit was 16,384, several sizes had been fitted to it by hand, and no test filled a group.

## What follows from the limit

| | Was | Is | For each seat |
|---|---|---|---|
| A tree; a frame, which is 1 MiB more | 14; 15 MiB | 28; 29 MiB | 896 bytes |
| A commit; a reseat's key packages | 12; 8 MiB | 24; 16 MiB | 768; 512 bytes |
| An Ask; one Turn's warrants | 0.75; 1 MiB | 1.5; 2 MiB | 48; 64 bytes |
| Fields in a request, mentions, a burst of Claims, the roll's entries | | doubled | as before |
| An entry of the log; the entries that MLS decodes in a roll | 17 MiB; 2^17 | 33 MiB; 2^18 | Those crates know nothing of the limit, so a static assertion holds each |
| The browser's frame | 15 MiB | 29 MiB | A test holds it |

Budgets of memory did not grow, so `hawser size` is as it was. Each still holds the largest item, but half as many: a gateway's unfinished frames 8, its unread trees 9, and an edge's link 2.
The leader's cache of 500,000 leaves holds five full groups at three epochs each. No index into a tree or a roster has 16 bits.

| Option | Why not |
|---|---|
| Keep commits at 12 MiB | A reseat of 24,000 would leave thousands to rejoin one commit at a time. A Create can be larger than that anyway |
| Keep frames at 15 MiB, and limit a tree by its bytes | Members could fill a group by growing their own leaves, and honest trees reach it |
| 65,536 seats | Every bound on what one request costs would double again, and nobody needs it |

The price is that one person's largest request holds 14 MiB more of a node's memory, and takes twice as long to hash, validate and log.

## Older devices

A member judges each commit by the limit, so one with the old limit would call the 16,385th seat a bad commit and blame the relay. No release can get that far: the limit comes with
version 6 of the protocol, and relays refuse older devices at the Hello. Those keep their queue and their cursor, and read the group's growth once they are upgraded.
**The next rise will need more,** as neighbouring releases now run together: the relays must hold groups to the old limit for as long as they serve the old version.

## Two faults that the limit showed

**A large group was never founded.** The relays had made it, but its founder never read its first record. It sent the Create and then the Follow, and a gateway refuses whatever is behind a
waiting request of over 8 MiB. Each repeat did the same. We saw idle processes, and one relay's refusals for `person` and `device_rate` creeping up. The Follow now goes first, and 401 groups took 10 s.
Only a group that is made whole, with over about 19,000 members, met this.

**The seat after the last was refused slowly.** An intent is given up at its third failed commit, since another's proposal may be to blame. After 2 s of virtual time it had no answer, and the asker's messages waited behind it.
A lone addition of more devices than there is room for now ends at the first. The reason names the limit.

**Tests.** `full_groups` in the device's tests. The first fills a group, and takes about a minute of one core.

[Runs among 24,000](../runs/storms-among-24000.md) has the loads.
