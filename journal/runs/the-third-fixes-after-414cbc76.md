# The third fixes after 414cbc76, and what is left of them

These are the commits after `e8b29c23`.

## Independent checks

| Of | Found | Coverage |
|---|---|---|
| The record at `e8b29c23`, and the fixes to seats, rosters and names | JC1 to JC6 | Of 388 promises, 128 held at least in part, 14 broke and 246 were not checked. Seven recorded runs with faults, at 0, 80 and 200 ms, had no loss, fork or reordering. K3, K5, Z13, G18, G22, JB1, JB3, FB2, FB3 and FB10 were not tried. |
| The clients at `e8b29c23`, and their fixes | VC1 to VC7 | Chromium, the command line, Python, Kotlin and push, at 80 and 200 ms too. Not rollbacks of relays, Firefox or very thin links. |
| The operator's tools at `e8b29c23`, and the fixes to relays | SC1 to SC6; its leads became SC7 and SC8 | Upgrades from both releases under load held. Not the bounds on requests, `move` or thin links. |
| M2, M9, M17, K13, N490, K24 and Y11 at `bf903d15` | FC1 to FC5 | FC3 came with K13's fix. Not browsers or heavy load. |
| The fixes to relays and restores at `8495624a` | GC1 to GC8 | R21's fixes could fork a group, and were undone. A24, C4, C9, N166, N380, N511, SB3, SC7, SC8 and LC1 were not tried directly. |
| Attested lists, X3, N122, N135, K19 and H18, at `8495624a` and `c8a84c5a` | HC1 to HC7 | All but HC6 came with those fixes, which stay. |
| The fixes to devices, the web app and the bindings at `c8a84c5a` | DC1 to DC6 | All came with those fixes, or are what they left. |
| [Changed checks and new proofs](changed-checks-and-new-proofs-were-reviewed.md) | | By reading only. |

## What the fixes cost

Each bug's entry has its own. These are the largest, and none has been benchmarked.

- Every message takes one more round trip to a majority (A24).
- Relays keep commits for 730 days more (M2). By arithmetic, the largest group's take 17 GB in place of 670 MB. `hawser size` leaves that out.
- A stranger's quota bounds a flood for 15 days, and not for ever (M17).
- Adding a device needs a majority's signatures, and shrinking the cluster needs the authority's key (A25, K1, K2).

## Weak evidence

- The fixes for I4, N672, GC1 to GC5, GC7, GC8, HC1, DC3, DC4 and LC5 have had no independent test.
- Three tests were mended that failed now and then, and nobody else has judged the changes. Two hand-written clients took a `Busy` notice for an answer. `one_node_of_three_gets_no_revoked_phone…` seems to have copied a disk that lacked its group.
- Many new tests were not run without their fixes, among them those of VC1 to VC7, JC1 to JC6, SC3, SC6, K8 and EC2. Former expected failures were.
- WT14 never repeated, and was closed by a test and an argument. N114 has only unit tests. O9 was not tried on a queue that drops. R21's new rules are not in the model.
- No test loads a snapshot of sequencer 11, which no release wrote, or reads the masks in a removal by `414cbc76`.
- `after_three_seconds_a_lagging_relay_answers…` failed with six of ten other seeds. The tests of overload and of N511 pass narrowly.
- `a_command_ends_without_another_groups_backlog…` passed only on a machine that took over a second for 60,000 messages. Its reader now has a thin link. Nobody else has judged that change.
- Of the review's weaker checks, E3's limit of 7 s, E4, E6 and C1's script are restored. E5, E7 and E8 are expected failures at their old limits. The rest stand.

## Leads

- A flood that is left unanswered for 15 days can push real history out of a device that has a storage limit.
- With `list_lifetime_s` set, disks of 0.1.0 resume unattended at any age.
- A contact's group whose admins are all blocked gets no push until a device connects.
- A clock that is set between queuing an edit and connecting misdates that edit.
- Key history that a majority of disks has lost holds up its readers for up to two years.
- A run with full relays hung in enrolment, at 195 connections a relay.
- Kotlin's `markRead` of the largest number reports a failed database. `blocked` lists a decline of a group that has since been accepted elsewhere.
- A laptop that slept through a block, an unblock and a new addition left the group, once. **This may be a loss.**
- A group's first commit gives its Welcomes no lasting tree if it is over 1 MiB and comes over 12 hours after the group was made.
- `roll.py blocked_committers` fails D192 at 200 ms: the blocked person's group is hidden, but not left.
