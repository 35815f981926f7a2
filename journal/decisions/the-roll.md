# A group's roll is its leaves' owners, and entries for what the leaves do not show

## The problem

Membership belonged to devices. A trial as the customer showed what that costs: a lost phone took every group and role with it, and nobody could be added before enrolling.
The cure must give a captured relay no way to add a reader, and must let nothing undo a removal. [The protocol](../../docs/protocol.md#the-roll) has the rules, and
[recovery codes](recovery-codes.md) has the invitations' serials and what a review found.

## Where the roll lives

Only the last of these was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| Members add whatever a device list shows | A revoked phone can make sound certificates for ever, and the relay chooses which list to show |
| A list in the group context | It holds 32 KiB, or about 400 entries, and every change would send all of them |
| A Merkle trie of every account, with its root in the context | Every group needs a migrating commit, and every relay an entry for each of 5.9 million memberships (820 MB, as measured below). Each addition would also change the context, to a root that depends on which cited proposals the engine keeps |
| **A trie of only what the leaves do not show, derived from each commit** | |

A leaf already shows its account, its invitation's serial and when it joined. So an entry is needed only for someone who has no leaf, or has lost the one that showed the most. A group of release 0.1.0 has a
roll as it stands, and a dealt group in `hawser-load` is byte for byte what it was. The engine keeps the trie beside the tree, so the lead, the lookahead, checkpoints and the relay's replay all got it with no code of their own.

The epoch's secrets do not depend on the trie. A hostile member and a captured relay could therefore give a newcomer a false one. So each commit that seats anybody names the hash that it started from, and the others refuse
it if theirs differs. The hash is in the agreement code too.

Finding an account's leaves was a pass over the tree. A device's id ends as its account's does, so the tree's index now begins an id's fingerprint with those two bytes. That takes no more memory.

## Which rule for a place

A place ends with its last leaf, unless the commit proves that the leaf was revoked or expired, and nothing in it removes the person. That fails safe: an old Removal, a removal by device and a leave all end it.
Devices that the same commit adds do not count. A committer therefore knows the next policy before it picks others' proposals, and swapping an admin's phone inside her removal saves nothing.

A Removal names accounts, and members check a later device against the place's own first epoch. That replaced the leader's search of the directory for siblings, its refusal while that directory lagged,
the relay's and the rules' tracking of which device joined which, and the rule on swapped admins. A Sibling is now only an id that the leader fills in, so that a logged departure never grows.
Seniority stays in the leaves, since it is what lets most places need no entry. The proof by a target's key stays too, for old logs.

## Costs

All figures come from a shared machine. `cargo bench -p hawser-protocol --bench roll`, one run, medians of 31 commits, in groups that have as many entries as members:

| Members | Lose a phone | Seat the next | Strike a vacant place | The tree, without and with entries |
|---|---|---|---|---|
| 500 | 256 µs, 2,298 bytes | 420 µs, 2,656 bytes | 283 µs, 2,350 bytes | 239 and 281 KB |
| 2,000 | 271 µs, 2,696 bytes | 434 µs, 3,054 bytes | 295 µs, 2,748 bytes | 959 and 1,127 KB |
| 8,000 | 307 µs, 3,094 bytes | 491 µs, 3,453 bytes | 319 µs, 3,146 bytes | 3,839 and 4,517 KB |

A member saves 2.4 to 3.4 KB for each. A Reservation takes 67 µs and 163 bytes. Finding a successor still visits every leaf.

`DAYS=0 cargo bench -p hawser-sequencer --bench month`, with 2 million devices in 60,000 groups, one run each:

| | Resident | Snapshots |
|---|---|---|
| Before | 4,230 MB | 2,194 MB |
| After | 4,230 MB | 2,202 MB, as each certificate has a serial |
| `REPLACED=10`: a tenth of all people are on their second phone | 4,338 MB | 2,226 MB |
| `REPLACED=100`, as when everyone was added before enrolling | 5,049 MB | 2,437 MB |

A relay keeps about 140 bytes for each such place until it ends. It needs that only for a Removal that was signed before the change, so it could forget the place after the retention period. That is not built.

At `SCALE=4`, alternately, applying a message took 321, 292 and 344 ns before, and 367 and 242 ns after. Gating a post took 2,703, 2,399 and 2,714 ns before, and 3,308 and 2,448 ns after. The third run of the new code ran out of
its turn. With a load average of 100 these show no difference, and could hide one of 20%. The message path has gained one test of an empty map, on the leader.

On three real relays of a debug build, with one other member online, a recovery code brought the only admin back into 100 groups in 2.75, 2.39 and 2.37 s, from the start of `hawser enrol`.

## What went wrong

- **The end of a vacant place halts no message, so nobody offered to commit it.** The random test of dead credentials ran for ever. The heir of an off-boarded admin would also have been refused her rights.
  A device now remembers such a departure, and offers as it does for any other.
- **Revocations were taken at their word when the committer could remove the device anyway.** The guess was that such a committer gains nothing by lying. But its Turn is the relay's, which could
  so have kept a removed person on the roll. The evidence for a vacancy is now always checked, and a committer signs for what it removes itself.
- **Refusing every commit that keeps a removed person's place broke the operator's way out of a halt**, which is to revoke the target of a Removal that members doubt. The relay now lets that pass from the third turn, if the authority
  signed the revocation. A Removal of the account is then still due, and bars any seating. A leave or a removal by device is not, so that person keeps a vacant place, which every member is shown.
- **A new phone knows nobody**, so all its groups would have been strangers' requests, of which it joins 32. For 30 days after it enrols, a device that takes over its owner's place counts the group as a contact's.
  It cannot tell which of those its owner had accepted, so unanswered requests come back as ordinary groups, up to 1,024 in all.

## Left as it is

A leader finds a member by asking the nodes, at least every 7 s for the first hour and every 60 s after that, or when one sends a message or takes a turn. A member that only reads for a moment may not be found.
